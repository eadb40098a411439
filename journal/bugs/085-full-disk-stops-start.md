# One full disk kept every server down after a stop of all

**Found by** two model testers, on three and on five real servers.

**How it showed.** All ran, and no write was taken for the 60 s watched. The messages did not name the disk.

**The cause.** Only the holder of the best log could seed, and it needed room for a new member. A seed also needed a
promise written on every disk.

**The fix.** Supervisors report their free space. If the best log's holder lacks room, the first that has it fetches that
log and seeds from it. A promise that cannot be written is kept in memory: losing it is what an emptied disk does, which
the rule allows for. A server without room says so, and neither joins nor holds up another that would.

A file of reserved space was the other way. Whatever fills the disk takes that space as soon as it is freed.

**The cost.** A member does not join with under 80 MB free.

**The tests.** `test_the_others_go_on_from_the_best_log_on_a_full_disk`, and two of `DiskRule`.
