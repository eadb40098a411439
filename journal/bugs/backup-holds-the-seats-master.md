# A backup holds the secret of every seat

**Found by** reading. It is open.

**How it shows.** The backup of an encrypted feed holds the seats' master in the clear, as each server's disk does. Every seat's keys follow from it.

**Cause.** The servers need the master to wrap keys for seats, and it is part of their state. It is derived from the root key, so it cannot change while terminals keep their files.

**What would close it.** A backup could leave it out, and each restore take it from `root.key`. The disks would still hold it. This was not tried.

**Test.** `test_a_backup_does_not_hold_the_secret_of_every_seat` is an expected failure.
