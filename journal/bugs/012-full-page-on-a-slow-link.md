# A full page refused new keys for ever on a slow link

**Found by** the project's own notes on admission, and shown on real processes by a model tester: with records of 9 KB
at 64 kbit/s, the 57th new key got `ERR`.

**Cause.** A split moved at least two records, which were more than the largest report.

**Fix.** Where there is no room for more, it moves one.

That left two cases. The record that moves and the new one might each fit a report, but not together. And a record that came from `create`, or grew field by field,
might fit none. A page is a range of keys with 256 slots, so a key between two of its records needs one of them to leave, and on the air a move is a listing of the whole record.

**Second fix.** If a batch with one new key is too large, the move takes a version of its own, and the batch follows. That version may pass the largest report, by
no more than a record's 16 KiB allow. It waits until reports have no backlog, no reply depends on it, and nothing is admitted behind it until the backlog allows.
A batch with several new keys is still told to split. Moving for each of them would spend minutes of air on a batch that may be too large anyway.

On three servers at 64 kbit/s, where the largest report is 12,972 bytes, a key of 6 KB had to displace a record of 16 KB. Before, it got `ERR` each time. In one run after, it was
refused for now twice and committed after 5.5 s, with no takeover.

**Cost.** At the lowest rate, such a move holds up new versions for about a quarter longer than the largest report does, by calculation.

**Tests.** `BatchEffort.AFullPageTakesAKeyIfAReportHasRoomForOneOfItsRecords` and the two after it.
