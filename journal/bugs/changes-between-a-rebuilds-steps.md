# What was revoked between the two steps of a rebuild came back

**Found by** a model tester. A publisher that was removed after step 1 wrote again after step 2. After a change of key between the steps, the new
servers acknowledged writes that terminals refused. Any write between the steps was lost too.

**Cause.** The old feed did not know that its state had been taken.

**Fix.** Step 1 freezes the feed in its log before it takes the state, and `kestrel rebuild --abandon` thaws it. See [the entry](../frozen-for-a-rebuild.md).

**Tests.** `test_nothing_changes_between_the_steps_of_a_rebuild_until_it_is_abandoned` and
`test_the_servers_that_a_rebuild_has_left_are_silent_until_a_restore`.
