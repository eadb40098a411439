# A recovery passed over a damaged log that held more

**Found by** a model tester, on real servers.

**How it showed.** One server stopped early, a second was lost, and the third had one flipped bit in its write-ahead log. `members` named the first as the best disk, and `recover`
there said that the third "has no log". So 60 of 70 acknowledged writes went, though `recover` on the third held them all.

**Cause.** A supervisor reports only a sound log, since only that may start a feed unasked. `recover` also reads damaged ones, and those of a disk whose promise file is damaged.
[The advice of `members`](members-and-status-with-absent-servers.md) had replaced the manual's, which was to run `recover` on each server.

**Fix.** A supervisor says if it has passed over a log that is of its best one's generation or a later one. `members` then names that server and no best disk, and `recover` on another refuses
while that server runs. The status already had a flag for damage, which was unused while no member ran, so no format changes.

**What was weighed.** To report the damaged log's last version would let `members` rank it. But a damaged log may claim any version, and only a replay shows how far it goes.

**Cost.** The operator must stop that server and look, even if its log turns out to be the shorter.

**Test.** `test_a_recovery_does_not_pass_over_a_damaged_disk_that_holds_more` failed without the fix, for either kind of damage.

## The advice led to a discarded history

**Found by** a model tester, on real servers.

**How it showed.** A server with a damaged log was off during a restore. After a later double loss, `recover` said to choose "the later version", which was that server's. Only the question about two histories
then saved the writes since the restore. With two damaged logs, the manual's first step was also refused, since the other server still ran.

**Cause.** Versions can be compared only within a history, and `recover` did not print the lineage.

**Fix.** It prints the lineage, and its advice and the manual put that before the version, as its own comparison of sound logs does. The manual has every server with a damaged log stopped first.

**Cost.** The operator must still stop that server and look, since its status does not give the damaged log's lineage.

**Test.** `test_the_advice_on_a_damaged_log_does_not_lead_to_a_discarded_history` failed without the fix.
