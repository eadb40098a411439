# Writes are acknowledged against a witness's word

**Found by** a model tester and a model reviewer. Behind a multicast destination, 51 of 51 and 46 of 46 acknowledged writes never reached a
witness that said `no_signal`. A deaf witness that stopped answering let publishing resume. One that said `old_lineage`, `wrong_key` or
`clock_skew` only made the feed unhealthy.

**Cause.** Only a current reply of `no_signal` counted, and only for a unicast destination.

**Fix.** `WitnessDoubt` keeps a doubt by channel, from the start and from any staleness that lasts, until some witness reads. Another one
stands for the whole feed, and refuses publishing while a witness ignores the air. A witness cannot tell that old disks have lost a write, if it accepts their new lineage.

**What failed on the way.** With doubts by channel alone, a dead destination still carried the channels that the feed lacks, so it never counted as failing.

**Cost.** Publishing is refused after a start of all servers until a witness reads. A destination with no other evidence fails 3 s after its last witness does.

**Tests.** `test_neither_silence_nor_a_restart_clears_a_witnesss_doubt`, `test_nothing_is_acknowledged_while_a_witness_ignores_the_air` and `ThreeWitnesses`.
