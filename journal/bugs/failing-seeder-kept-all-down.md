# A disk that was out of inodes kept every server down

**Found by** a model tester, on three real servers.

**How it showed.** After a stop of all, the server with the best log tried over 100 generations in 40 s, and no write was taken.

**The cause.** Room was counted in bytes alone, and the same server was chosen to seed however often it failed.

**The fix.** A disk with under 32 free inodes has no room. A server whose member has failed it in a seed, for whatever reason,
leaves the seeding to another for 10 s. A promise is overwritten in place under a quota too, which no test shows.

**The cost.** None was measured. A disk that holds a log and cannot even overwrite its promise still holds a seed up.

**What is open.** A model tester found that a disk which takes 900 ms for each sync seeds again and again, since its seed never fails but
nobody can join it. Counting a member that stops before the log opens as a failed seed was tried. The others were then on air after about
110 s in one run, where they were not after 120 s without it. That was too little to keep, and it was not traced.

**The tests.** `test_the_others_go_on_from_the_best_log_on_a_disk_that_takes_no_more_files`, and
`Seeding.PassesToAnotherServerIfTheMemberOfTheBestLogCannotRun`.
