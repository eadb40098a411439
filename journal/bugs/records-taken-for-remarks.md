# Full records were passed over as remarks or totals

**Found by** a model tester. `create` held 1 of the 41 records of ON Semiconductor's option chain. Keys such as `SUM 26`, and
rows whose first cell was a name with a colon, were dropped too.

**Cause.** A row was judged by its first cell alone, and the feed's keys were consulted only for lone cells.

**Fix.** An option symbol is no label. A row that starts with a listed key is a record. Any other with a record's shape is
judged by its key, and is refused if that could be one. A listed key after a label proves nothing, because `Benchmark:,SPY,,`
would clear SPY. An unlisted key that is only a label, such as `Total` or `Last` among capitals, is still passed over with a
note.

**Cost.** Trailers such as `Source:,NYSE,,`, with a word like a key in the key's column, need `--footer-rows`.

**Test.** `TwoReadings.OfAKeyThatStartsLikeALabelDropNoRecord` and `OfANameThatEndsLikeALabelDropNoRecord`.

**Still open.** `Total,TOTALENERGIES,55.1,` is passed over with status 0 unless its key is listed. A bare trailer such as
`(37 rows)` is refused as a bad row. The strict expected failures are `TwoReadings.OfAnUnlistedKeyThatIsALabelDropNoRecord`
and `OfACountInBracketsNeedNoOption`.
