# Three of five stayed down after two of them restarted together

**Found by** `test_three_of_five_restart_by_themselves_once_the_lost_two_are_replaced`, in one of three runs of `make test`.

**How it showed.** Two of five servers had been replaced and were off. Two of the other three were killed and started. All three then said
"waiting for s4, s5 to answer" until the test gave up, 120 s later. Nothing was lost, and `replace --confirm-off` would have ended the wait.

**Cause.** The third was etcd's leader. It still led, and still said that it could write, when the first of the others came back 0.3 s later and
asked for its old member to be removed. That removal could never commit, but it stood in the best log. [The rule for disks](../disk-rule.md#two-of-five)
rightly does without nobody while a change of voters is pending. The test usually passed because one of the killed two was the leader.

**Fix.** A server lists or changes the members only just after a write of its own has committed.

**What is left.** A second server that crashes while the first is rejoining still needs `replace --confirm-off`, as the manual says. The voters
are then really two, and the model shows that doing without the silent would lose a write.

**Cost.** One more commit for each step of a join.

**Test.** `JustLostQuorum.LeavesNoChangeOfVotersPendingInTheLeadersLog`. Without the fix it failed 2 of 2 times.
