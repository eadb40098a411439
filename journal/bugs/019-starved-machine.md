# A starved machine answers almost nothing

**Open, and never traced.** It comes from [old fault runs](../fault-runs.md#slow-though-right), with the servers and the terminals on one machine.

**How it showed.** With 120 to 150 runnable threads, a run had about 300 takeovers, and most reads of whole records never
ended. One run gave one answer in 240 s on ten terminals, while the air carried about 40% of its rate. Under a load of about
110 on six cores, [the audit](../audit-0.3.0.md) found updates readable up to 2.5 s past the 10 s, though its own link was late too.

**What is known.** Timeouts have since been made to stretch on a machine that keeps stalling (2f08093). Those runs were not
repeated for 0.4.0, so how much is left is not known.

**No expected failure.** The cause is unknown, so there is nothing to script. A test that starved the machine would depend
on the scheduler, and would starve the tests beside it.

**A whole scan in the sanitized tests.** In two runs of `make test` beside other work, at loads of about 100 and 200 on 32 cores, the cramped
case of `test_everything_at_once.py` finished no whole scan in 120 s under the sanitizers. On a nearly idle machine it passed 3 of 3, with one or two scans
in each run aborted, mostly for want of [old values](008-aborts-in-waves.md). The loaded runs did not record why their scans failed. That has since been
[traced](../ci-stages.md#the-three-changes-that-hid-faults). The test is unchanged, and runs on cores that no compiler uses.
