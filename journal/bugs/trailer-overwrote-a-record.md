# A trailer overwrote the record whose key was its label

**Found by** a model tester, on real processes.

**How it showed.** On a feed that lists `TRL`, a file of 30 records that ended `TRL,30,,` set that record's name to 30 and cleared its values.

**Cause.** Since f96546fb a listed key made a record of any row, even of one that counts the records.

**Fix and cost.** Such a row is refused as doubtful. A real record with a label for its key, and that count for its only value, needs `--keep-line`.

**Test.** `TwoReadings.OfATrailerWhoseLabelIsAListedKeyOverwriteNoRecord`.

That fix knew only an exact count under a known label. [A rule on the row's shape](trailers-in-other-forms.md) covers the other forms.
