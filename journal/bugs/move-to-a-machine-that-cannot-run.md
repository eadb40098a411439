# A move ended a server for one that could not run

**Found by** a model tester, on real processes.

**How it showed.** The new machine lacked etcd, or the interface in its settings. It committed the move, the old server ended, and the new one then exited.

**Cause.** Only the status port was tried before the move.

**Fix.** The new machine first opens and closes all that a server needs: etcd, its ports, its data folder with room for a log, its keys and the air's sockets. It uses the server's own parts for that, but for the supervisor,
which would take the old member's place. Whether the others can reach it is still not tried.

**Test.** `test_a_machine_that_cannot_run_a_server_makes_no_move`.
