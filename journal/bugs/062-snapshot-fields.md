# A snapshot had fields that were added after its version

Found by a model tester. `read --all --csv` exited 0 with most rows under the wrong columns if `add-field` ran
meanwhile.

**Cause.** Each read chose "whole records" by the newest schema that the terminal had heard, and each piece of a scan is
a read of its own. A read of the newest version had the same mistake while a beacon's schema was ahead of the reports.

**Fix.** The cache remembers how many fields each version of the schema had, and the one function that makes an answer
cuts whole records to the fields of the answer's commit. A field that is named still has no value at an earlier version.
A terminal may never hear one version of the schema, if two changes fall in one fade. It then pins no such version by
itself, and a whole-record read at a time that names one aborts with `time_missed`.

**Cost.** That abort, until [the beacon came to say the counts](pins-under-unheard-schemas.md).

**Test.** `OwnVersion.ASnapshotsWholeRecordsLackAFieldThatIsAddedLater` and
`ASnapshotUnderASchemaThatWasNeverHeardHasItsOwnFields`. The simulation now demands exactly the fields of each
answer's version.
