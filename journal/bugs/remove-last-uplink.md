# `server remove` takes away the last server that may broadcast

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** "The feed goes on throughout" a change of servers (docs/operations.md).

**How it showed.** Four of five servers have `uplink = "none"`, and the fifth is removed. The command exited with 0 and no server broadcast
afterwards, in 3 of 3 runs. With a second uplink the feed went on.

**Cause**, from reading the code. `ServerChange::obstacle_to` (src/tools/admin/server_changes.cpp) counts ready voters, and does not ask whether one
that stays has an uplink.

**Fix.** The command refuses to remove a running server with an uplink unless another that answers has one.

**Test.** `test_the_last_server_with_an_uplink_is_not_removed`.
