# A remark with a key in its second cell overwrote that record

**Found by** a model tester, on real processes.

**How it showed.** Under `name,symbol,close,volume`, a last line `Most active:,SAC,1.5,88000` became the record of `SAC`, with status 0.

**Cause.** Since f96546fb a full row with something like a key in the key's column was a record, though its first cell ended with a colon.

**Fix and cost.** Such a row is refused as doubtful. A record whose name ends with a colon, such as `Series A:`, needs `--all-rows`.

**Test.** `TwoReadings.OfANameThatEndsLikeALabelDropNoRecord`, which used to expect that `Series A:` loads unasked.
