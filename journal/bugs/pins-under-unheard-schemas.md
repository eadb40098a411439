# Whole-record pins by time aborted after several new fields

Found by a model tester. With eight `add-field` in a row on a lossless link, 36 and 48 of 60 pins aborted with
`time_missed`. 0.3.0 answered all.

**Cause.** A snapshot [has the fields of its own version](062-snapshot-fields.md), which a terminal knew only if it had heard that
version of the schema. The broadcaster drops a schema that is replaced before it has aired whole, and a fade may hide one.

**Fix.** The beacon ends with the count of fields under each version of the schema that the broadcaster has committed or
followed. 0.3.0 skips that tail, so the air stays format 3. Airing every schema whole would not cover fades, and a count
in the schema or in each commit would change the log and the checkpoints.

**Cost.** Two or three bytes of each beacon for each change that added fields, of which there are at most 62, until all
servers restart. A server that has restarted takes the counts from the beacons that it overhears. A terminal still aborts such a read if it heard the
version's report but neither its schema nor a later one from that broadcaster, and the successor was started after that version and never heard the broadcaster.

**Test.** `OwnVersion.ASnapshotUnderASchemaThatWasNeverHeardHasItsOwnFields` and
`Frames.ABeaconMayEndWithCountsOfFieldsInOrder`, and `BeaconSource.AStandbyThatStartedLaterLearnsTheCountsOfEarlierFields`.

`UnheardSchema.ASnapshotUnderItEndsThoughTheSenderHasOnlyJustStarted` is a strict expected failure for what is left. It takes the counts out of the beacons, and makes no real takeover.
Neither the terminal nor such a server has the count, so a fix must put it in the checkpoints or in each report.
