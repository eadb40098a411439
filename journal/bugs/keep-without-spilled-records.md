# `keep` leaves out the records that the live code does not pack (open)

**Found by** a model tester, on real processes with one channel and no loss. Keys were listed under a kept prefix, and first read over
30 s later. In two runs, 15 of 16 such reads waited 7.2 to 8.0 s, in a cycle of about 30 s. Their neighbours were answered at once,
and so were new keys in a market that aired as pages. Records that are too long for their cells wait too.

**Cause,** from reading the code. `SolvedPages::put` makes slices only of the slots that the table holds and can unpack. The other
records air in frames of rows, four times in a turn, and a terminal caches no rows.

**No fix was tried.** The rows of a kept page could be cached as slices.

**Test.** `test_a_kept_record_that_the_live_code_cannot_pack_is_answered_at_once` is a strict expected failure.
