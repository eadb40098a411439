# A full page refused new keys for ever on a slow link

**Found by** the project's own notes on admission, and shown on real processes by a model tester: with records of 9 KB
at 64 kbit/s, the 57th new key got `ERR`.

**Cause.** A split moved at least two records, which were more than the largest report.

**Fix.** Where there is no room for more, it moves one.

**Left.** That record must fit a report. Any record that a publisher could write whole on that link does. One that
came from `create`, or grew field by field, may not. A page is a range of keys with 256 slots, so a key between two of
its records needs one of them to leave. On the air a move is a removal and a listing of the whole record, in one report. Only a
change of that format, such as a move that names the old slot, would mend it. A terminal that lacks the old page could not apply that.

**Cost.** None measured.

**Test.** `BatchEffort.AFullPageTakesAKeyIfAReportHasRoomForOneOfItsRecords`. What is left is the expected failure
`BatchEffort.AFullPageTakesAKeyThoughNoReportHasRoomForOneOfItsRecords`.
