# A disk that was out of inodes, or very slow, kept every server down

**Found by** a model tester, on three real servers.

**How it showed.** After a stop of all, the server with the best log tried over 100 generations in 40 s, and no write was taken.

**The cause.** Room was counted in bytes alone, and the same server was chosen to seed however often it failed.

**The fix.** A disk with under 32 free inodes has no room. A server whose member has failed it in a seed, for whatever reason,
leaves the seeding to another for 10 s. A promise is overwritten in place under a quota too, which no test shows.

**The slow disk.** A model tester then found that a disk which takes 900 ms for each sync seeded again and again, since its seed never failed but
nobody could join it. Counting a member that stops before the log opens as a failed seed was not enough: the others were on air after about
110 s in one run. The likely reason is that the slow server then joined first. Now each supervisor also times a write of its promise before a seed.
A disk that takes 500 ms for those two syncs leaves the seeding to a faster one, and joins last. [One that takes 2.5 s](read-only-disk-and-a-stall.md) does neither.

| Each sync takes | 200 ms | 400 ms | 900 ms | 1.2 s | 3 s |
|---|---|---|---|---|---|
| The first write came after, one run each | 21 s | 8 s | 10 s | 12 s | 10 s |
| Before, in the tester's runs | | 32 s | over 150 s | | |

**The cost.** A slow server waits up to 30 s for the others to join.

**The tests.** `test_the_others_go_on_from_the_best_log_on_a_disk_that_takes_no_more_files`, `test_the_others_go_on_from_the_best_log_on_a_very_slow_disk`,
`Seeding.PassesToAnotherServerIfTheMemberOfTheBestLogCannotRun` and `DiskRule.ASlowDiskJoinsLastAndOneThatTakesNoWritesNever`.
