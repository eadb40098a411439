# Three servers stop when one is down and another restarts

**Open.** It comes from [the rule for disks](../disk-rule.md). The feed waits for the third server, or for `kestrel replace --confirm-off`.

**Why it cannot be mended from the disks.** Let A run, B restart and C be silent. In one history B's disk is current. In
another, B and C acknowledged a write that A lacks, and B came back with an older copy of its disk. A and B hold the same
bytes in both, so any rule that goes on in the first loses an acknowledged write in the second. Only evidence from outside
the disks could tell them apart, such as a counter in hardware or the operator's word. Five servers ride it out.

**Tests.** `DiskRule.TwoOfThreeGoOnWhenOneOfThemHasRestarted` is a strict expected failure. It must not be made to pass
without such evidence. `test_one_gone_and_one_restarted_waits_for_confirmation` shows the wait and its cure on real servers.
