# One read-only disk turned a passing stall into a lasting outage

**Found by** a model tester, on real servers.

**How it showed.** One server's file system went read-only, and the feed went on. Later the others lost their quorum for 12 s. They stopped their members for a
seed, which failed for ever with "did not agree to a new generation". It showed in 2 of 2 runs with five servers, and 2 of 2 with three.

**The cause.** A seed needed the promise of every supervisor that answered, and a disk with a log had to store it.

| Option | Verdict |
|---|---|
| Count the disk as a missing log | Its log may be the best, and two such disks would draw the advice to `recover` for a fault that passes. |
| Have its supervisor fall silent | Three servers would then wait for the operator, though every log can be read. |
| Use its log, and not count on its promise | Chosen. The promise must be on a majority of the disks, just as when the operator excuses the rest. |

**The fix.** A supervisor writes its promise again whenever its member stops, on a thread of its own. If that fails, or takes 2.5 s, it says that its disk takes
no writes. It then neither seeds nor joins, keeps promises in memory, and tries its disk each second. If it cannot read the disk either, it reports no log.
The tester's runs then acknowledged a write 1 s after the stall with three servers, and 3 s after it with five.

**The cost.** One more small write at each start. The models were not extended: to them, such a promise is that of an excused server.

**The tests.** `BrokenDisk.HoldsUpNoSeedAndJoinsOnceItIsBack`, `DiskRule.ASeedNeedsAMajorityOfDisksThatKeepItsPromise` and
`PromiseOnDisk.IsStoredOnceTheDiskTakesWritesAgain`.
