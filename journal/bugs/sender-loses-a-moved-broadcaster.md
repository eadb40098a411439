# A running sender aired nothing once a moved server broadcast

**Found by** a model tester (`parcels` 10).

**Cause.** It read the list of servers once.

**Fix.** When it loses the broadcaster, it reads the stored list again, as a new command would. A sender whose bundle is not that of a running server has no such list, and must be given a current bundle.

**Test.** `test_a_running_sender_follows_a_server_that_has_moved`.
