# Two histories with one lineage number were not told apart

**Found by** a model, by reading. It was not shown on real servers.

**How it would show.** Two starts from copies of the same disks can draw one number if the clock has gone back. A disk of one that joined the other kept its own checkpoint, and so served other records.

**Cause.** The log and the air have a random name for each lineage. Checkpoints and the supervisors' reports had only the number.

**Fix.** A checkpoint has the name too. A server or a recovery passes over one that the log knows by another name. If two logs of one generation have different names, the servers ask which history to keep.

**Left.** Checkpoints of 0.5.0 have no name. A disk that joins servers which already run gives up its history without a question, as does one with an earlier generation.
Time ran out before a fix was tried. `DiskRule.ADiskOfAnotherStartFromTheSameCopiesDoesNotJoinUnasked` is the expected failure.

**Tests.** `Checkpointer.PassesOverAnotherHistoryWithTheSameLineage` and `DiskRule.TwoStartsFromTheSameCopiesAreTwoHistories`.
