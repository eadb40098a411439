# A running server did not notice damage to its promise file

**Found by** a model tester, in two random runs.

**How it showed.** The feed said that it was healthy while damage added up. At the next seed [each such disk counted as a lost log](damaged-promise.md), although
its log was sound. The runs ended with the advice to run `kestrel recover`, with three of five and two of three disks damaged.

**The cause.** The file was read only at a start and at a survey, though a running server knows its promise.

**The fix.** It reads the file each second, and writes it again if it differs. One that was damaged before the start still counts as a lost log, since nobody
knows what it said. Damage below the page cache shows only once that page has been dropped. The cost is those reads.

**The tests.** `PromiseOnDisk.IsWrittenAgainIfItIsDamagedOrRemovedWhileItsServerRuns` and `PromiseOnDisk.StaysDamagedIfNobodyKnowsWhatItWas`.
