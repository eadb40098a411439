# Three servers stop when one is down and another restarts

**Open in part.** Silent voters are [now removed](../sites-and-silent-voters.md), as the third paragraph proposed. It comes from [the rule for disks](../disk-rule.md). The feed waits for the third server, or for `kestrel replace --confirm-off`.

**Why it cannot be mended from the disks.** Let A run, B restart and C be silent. In one history B's disk is current. In
another, B and C acknowledged a write that A lacks, and B came back with an older copy of its disk. A and B hold the same
bytes in both, so any rule that goes on in the first loses an acknowledged write in the second. Only evidence from outside
the disks could tell them apart, such as a counter in hardware or the operator's word. Five servers ride it out.

**What would mend most of it.** The servers could take a silent third off the voters while two still have a quorum. Every later commit then
needs both, so one of them that has run without a break holds them all, and could seed with the other's promise. This was only reasoned
through, and neither modelled nor built. It does nothing if the second restarts before the removal. It also opens an outage that does not
exist now: a third that was only paused or cut off could no longer come back to make a quorum, when one of the two fails.

A planned restart has other evidence. B could put a random number on its disk as it stops, and leave it in A's memory, since no older copy can show
that number. That too was only reasoned through. It is a new step in the rule that the models do not have, and does nothing for a crash.

**Does any fix keep P6?** None does for the whole bug. P6 allows one old disk and C may be merely silent, so the two histories above are both within it, and
going on loses a write in one. The two partial fixes would keep P6, since each brings evidence that no old disk can have: a member that has run without a break, or a number in
A's memory. Neither helps when C is lost and B then crashes before anything was arranged, which is the case that the test states.

**Tests.** `DiskRule.TwoOfThreeGoOnWhenOneOfThemHasRestarted` is a strict expected failure. It must not be made to pass
without such evidence. `test_one_gone_and_one_restarted_waits_for_confirmation` shows the wait and its cure on real servers.

**Three of four voters, with the fifth server silent too.** A trial of `voters.pml` let them seed if two had run without a break. It found no error in three steps from five voters
(1.3 million states). The searches with changes of the servers did not end in the time that there was, so the rule was not built.

**A shorter window.** One of three servers whose port is closed now loses its vote after 0.2 s, where it was 3 s. Its member could never vote again, so the wait gained nothing.
A firewall that rejects packets for that long costs a rejoin. `SilentVoters.OneOfThreeWhosePortIsClosedGoesAtTheNextRollCall` shows it.
