# `keep` left out the records that the live code does not pack

**Found by** a model tester, on real processes with one channel and no loss. Keys were listed under a kept prefix, and first read over
30 s later. In two runs, 15 of 16 such reads waited 7.2 to 8.0 s, in a cycle of about 30 s. Their neighbours were answered at once,
and so were new keys in a market that aired as pages. Records that are too long for their cells wait too.

**Cause,** from reading the code. `SolvedPages::put` makes slices only of the slots that the table holds and can unpack. The other
records air in frames of rows, four times in a turn, and a terminal caches no rows.

**Fix.** `SpilledRecords` tracks each kept record that no cached slice has, from its listing or its row on. Caching the rows as slices was not chosen,
because a page of which only such a slice survived a gap would pass for solved.

**Cost.** Each takes about 150 bytes besides its values, and all together at most a sixth of the cache.

**Tests.** `LiveCode.SoAreKeptRecordsThatTheTableDoesNotHold`, and `test_a_kept_record_that_the_live_code_cannot_pack_is_answered_at_once`, which was an expected failure.
