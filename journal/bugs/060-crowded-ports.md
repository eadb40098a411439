# A crowd of idle connections shut the peer and supervisor ports

**Found by** two model testers, on real processes.

**How it showed.** A second of idle connections, with no login, on the status or the peer port took every descriptor.
gRPC logged `Failed accept4`, and never accepted again. Writes to the standbys then hung until a restart.

**Cause.** The HTTP server kept any number of refused connections for 5 s each. gRPC 1.51 takes any number before their
handshakes, and does not arm its listener again after `EMFILE`. `serve` kept the soft limit of 1,024.

**Fix.** Every port has a bound, and the bounds add up to under 1,024 descriptors.

- `cluster::RpcServer` accepts for both gRPC ports, and tries again after any failure. Of the connections that have made
  no call it keeps the newest 32. Closing the oldest, and not refusing the newest, lets a real server in during a crowd.
- The HTTP server keeps the newest 32 of its refused connections.
- `serve` raises its soft limit. The service no longer lowers the hard one to 16,384, which etcd inherits.

**On the way.** Waiting for a connection's first byte before giving it to gRPC would have stopped only a silent crowd.
Noticing a dead listener and building the server again would have left checkpoints failing meanwhile.

gRPC closes an evicted connection a moment later, and at first nothing bounded those. A run of the suite showed it, when the sanitizer found no descriptor for its own check and ended the server.
Crowds took a server to between 1,087 and 1,607 descriptors in eight runs. Those that gRPC has yet to close now count against the 32, and a new connection waits its turn outside gRPC, where the listener can close it at once.
The first try paused the listener instead. A caller then stood behind the whole crowd, and on a busy machine one backup in eight failed.

**etcd's port.** etcd listens in its own process, and has no such bound. While it votes, its supervisor ends all but the 100 connections that were sent most, four times a second.
A crowd can still grow between two looks, while the member joins, or where the system keeps a server from its child's sockets.

**Cost.** One more thread for each gRPC port, and a lock for each call.

**Tests.** `test_crowded_ports.py`, `test_no_descriptors.py` and `RpcServer.ClosesTheOldestStrangersAndKeepsACaller`.
