# After a roll with `--prefix`, expired keys stayed for good

**Found by** a model tester, on real processes.

**How it showed.** Later rolls kept expired keys as another source's, with status 0.

**Cause.** Where additions outnumbered a prefix's keys, the roll followed the additions' series. And `--new-ending` under a prefix gave some of a series'
keys another id, which a roll took for another source's.

**Fix.** A roll that has all of a rolled series' keys in its scope continues that one, and takes up the additions. Ids that differ only in their outline are one source's.

**Tests.** `test_additions_that_outnumber_a_prefix_leave_no_expired_key_behind` and `test_a_new_ending_under_one_prefix_does_not_split_the_series`.
