# An open MULTI wrote into another field after a restore

**Found by** a model tester, with one server left running over a restore.

**How it showed.** A value was acknowledged, and stored in a field that had been added after the restore.

**Cause.** A batch names fields by number, from when its commands were parsed. A restore can give that number to another
field, under the same version of the schema.

**Fix.** A server that parts from the log counts that as [having been out of touch](051-write-after-close.md). So it refuses
every open `MULTI`, and every write that waits in a connection.

**Cost.** Those get a temporary refusal at any change of lineage.

**Test.** `Publishing.ABatchThatWasOpenWhileTheServerSkippedEntriesIsRefused`.
