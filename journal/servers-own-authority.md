# An authority that only the servers trust

## The problem

One authority signed the certificates that publishers check and those by which servers admit each other. Publishers hold
its certificate, so it could never change, and the servers could shut a machine out only by its serial. That failed
wherever no list had the serial: after a removal under 0.5.0, which kept no list, after a restore without disks, which lost it, and after a
rebuild from another copy of the authority. 0.6.0 added a bound on serials, but etcd takes only single ones, and the bound rested on two clocks.

## The options

None of these was timed, since none is on a path that a user waits for.

| Option | Outcome |
|---|---|
| An intermediate authority for the servers | Every existing authority has a path length of 0, so publishers would need a new file. |
| Have etcd trust only the members' own certificates | etcd reads that file at its start, so each added server would restart the others. |
| A secret that all servers share, as without TLS | A removed server could certify itself. |
| A second authority with a key of its own | It works, but is one more secret to keep offline, and to lose. |
| **A second authority with the same key and a random name** | Chosen. A chain is built by names, so no earlier certificate reaches it. The new file is public, and any current bundle can stand in for it. |

Each bundle has a second certificate in `tls/servers`. A rebuild always draws the authority anew, and `kestrel certify --renew` does so on request.
That removed `authority.issued`, the search of old bundles for serials, the order among serials and the rebuild's first list of servers.
The bounds that 0.6.0 stored are still obeyed, since its bundles still run.

## A restore without disks asks

The restore could draw the authority itself, and send each server its certificate. We did not build that. A restore that was
interrupted would leave servers that cannot call each other, so it could not simply be run again. It would need `authority.key` on a
server, and it would outdate the offline bundles at every such restore, although servers seldom leave. So the restore is refused until the operator has renewed the certificates or
vouches that none has left, as for publishers and seats. It cannot tell a fresh authority from one that was drawn after the backup and before a removal, so both take the same word.

## Earlier bundles

Refusing to start would turn a package upgrade and a crash into an outage. So they run, and a feed that is known to be exposed is unhealthy until
its renewal: one that holds a bound, or whose authority is older than 0.6.0 and whose servers have changed. That also catches such a feed whose only
changes came later, since nothing records when a change was made. A rebuild or a restore without disks under 0.5.0, or such a restore under 0.6.0, left no trace, so the manual asks for a renewal after those.
