# The log was trimmed past the second site's checkpoint

**Found by** a model tester, on 0.5.0.

**How it showed.** A healthy feed with sites A, A and B lost A. `survive` failed, and `recover` lacked 315 of 433 acknowledged writes.
It took a large market under heavy writes, or a disk at B with no room for a checkpoint.

**Cause.** The checkpoints of any majority justified a trim, and A was one. B had applied every version, but its disk had lost the entries after its checkpoint.

**Fix.** A trim obeys [the rule for acknowledgements](acknowledged-by-too-few.md). Where there are sites, a server whose checkpoint a trim has passed
claims to hold nothing. Any such server writes a checkpoint within 5 s.

**Cost.** If the second site writes no checkpoints, the log grows until its disk is full or half of the quota is used. Publishing is then refused.

**Tests.** `test_the_log_is_not_trimmed_past_the_second_sites_checkpoint` and `HoldersTest.ASiteHoldsNothingWhileTheLogIsTrimmedPastItsCheckpoint`.
