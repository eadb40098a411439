# Waits of the rule for disks that may be needless (open)

**Found by** model testers, and by reading. Each waits for an operator, and loses nothing. Time ran out before a fix of any was tried.

| The feed waits after | Cause | Expected failure |
|---|---|---|
| A failure beside a move | The old voter goes before the new one runs, since a name has one address. | `DiskRule.TwoOfThreeGoOnWhenOneOfThemHasJustMoved` |
| A failed seed beside a silent server | The promise may be that of a generation which the silent server holds. | `DiskRule.ASeedThatFailedBesideASilentServerIsTriedAgain` |
| A survivor's restart | No disk records that it may go on alone, since an old copy of it then would too. | `DiskRule.ASurvivorGoesOnAfterARestart` |
| A return beside a new disk, after a restore | Only the disks that the restore reached know that it did. | `DiskRule.AServerFollowsARestoreThoughOneThatItReachedHasANewDisk` |
