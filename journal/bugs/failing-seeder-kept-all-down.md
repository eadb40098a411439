# A disk that was out of inodes kept every server down

**Found by** a model tester, on three real servers.

**How it showed.** After a stop of all, the server with the best log tried over 100 generations in 40 s, and no write was taken.

**The cause.** Room was counted in bytes alone, and the same server was chosen to seed however often it failed.

**The fix.** A disk with under 32 free inodes has no room. A server whose member has failed it in a seed, for whatever reason,
leaves the seeding to another for 10 s. A promise is overwritten in place under a quota too, which no test shows.

**The cost.** None was measured. A disk that holds a log and cannot even overwrite its promise still holds a seed up.

**The tests.** `test_the_others_go_on_from_the_best_log_on_a_disk_that_takes_no_more_files`, and
`Seeding.PassesToAnotherServerIfTheMemberOfTheBestLogCannotRun`.
