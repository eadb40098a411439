# A full page refused new keys for ever on a slow link

**Found by** the project's own notes on admission, and shown on real processes by a model tester: with records of 9 KB
at 64 kbit/s, the 57th new key got `ERR`.

**Cause.** A split moved at least two records, which were more than the largest report.

**Fix.** Where there is no room for more, it moves one.

**Left.** That record must fit a report. Any record that a publisher could write whole on that link does. One that
came from `create`, or grew field by field, may not.

**Cost.** None measured.

**Test.** `BatchEffort.AFullPageTakesAKeyIfAReportHasRoomForOneOfItsRecords`.
