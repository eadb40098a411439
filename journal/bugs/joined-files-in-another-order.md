# The second of two joined exports filled the wrong fields

**Found by** a model tester. Its columns were in another order. In a file of text nothing was said, and with `--max-bad-rows`
bids and asks were swapped.

**Cause.** A second header was known only above numbers, and then it was a doubt of that one row.

**Fix.** Among text, a row with two of the header's names, or its key's name, is a header. Every row below such a header is a
bad row, until the first header repeats. `--all-rows` does not excuse a row of all the names.

**Cost.** Such a file must be loaded as two.

**Test.** `TwoReadings.OfJoinedFilesPutNoValueInAnotherField`.
