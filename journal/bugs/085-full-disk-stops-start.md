# One full disk kept every server down after a stop of all

**Found by** two model testers, on three and on five real servers.

**How it showed.** All ran, and no write was taken for the 60 s watched. The messages did not name the disk.

**The cause.** Only the holder of the best log could seed, and it needed room for a new member. A seed also needed a
promise written on every disk.

**The fix.** Supervisors report their free space. If the best log's holder lacks room, the first that has it fetches that
log and seeds from it. On a full disk the promise's file is overwritten in place. Only a disk with no log may keep its
promise in memory. A server without room says so, and neither joins nor holds up another that would.

The first fix let any full disk keep its promise in memory. A model tester then lost 100 acknowledged writes of 100 on
five servers: two such disks forgot a generation, without counting as missing logs, and an older log was seeded.

A file of reserved space was the other way. Whatever fills the disk takes that space as soon as it is freed.

**The cost.** A member does not join with under 80 MB free. A full disk that copies on write cannot overwrite either, and
holds a seed up until it has space.

**The tests.** `test_the_others_go_on_from_the_best_log_on_a_full_disk`, and two of `DiskRule`.
