# Three servers stopped after one pause and a later crash

**Found by** the Python publisher's fault test, which was then given a wait, and by a model tester on 0.5.0.

**How it showed.** One of three servers paused for 8 s, and another crashed 0.2 s after it had resumed. No write was acknowledged in 40 s. Release 0.4.0 went on.

**Cause.** The paused server lost its vote after 3 s, and could not join again without a quorum of the other two.

**Fix.** One of three voters that is merely silent keeps its vote for 30 s. It still goes after 3 s if its port is closed, its member has stopped or its supervisor admits to hanging.
It also does if another server is stopping, which waits up to 3 s for that. The wait is out of the publisher's test again.

**Cost.** Three servers wait for an operator if one goes dark and another crashes within 30 s, where it was 4 s. Those two faults overlap, and the others did not.

**Still open.** After a pause of over 30 s, a crash before the rejoin stops the feed. A rule that lets one voter and the third server go on
[loses writes in the model](../sites-and-silent-voters.md) unless the other voter is known to have ended, and a closed port does not prove that.

**Tests.** `SilentVoters.OneOfThreeKeepsItsVoteThroughAPause`, `test_two_of_three_go_on_when_one_dies_just_as_a_pause_of_another_ends` and
`test_a_planned_restart_beside_a_paused_server_needs_no_operator`. The expected failure `test_two_of_three_go_on_though_one_was_paused_when_the_third_died` shows the rest.
