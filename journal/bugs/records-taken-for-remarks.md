# Full records were passed over as remarks or totals

**Found by** a model tester. `create` held 1 of the 41 records of ON Semiconductor's option chain. Keys such as `SUM 26`, and
rows whose first cell was a name with a colon, were dropped too.

**Cause.** A row was judged by its first cell alone, and the feed's keys were consulted only for lone cells.

**Fix.** An option symbol is no label. A row that starts with a listed key is a record. Any other with a record's shape is
judged by its key, and is refused if that could be one. A listed key after a label proves nothing, because `Benchmark:,SPY,,`
would clear SPY. An unlisted key that is only a label, such as `Total` or `Last` among capitals, is passed over with a
note.

**Cost.** Trailers such as `Source:,NYSE,,`, with a word like a key in the key's column, need `--footer-rows`.

**Test.** `TwoReadings.OfAKeyThatStartsLikeALabelDropNoRecord` and `OfANameThatEndsLikeALabelDropNoRecord`.

**A label with a name.** `Total,TOTALENERGIES,55.1,` was still passed over unless its key was listed. `create` and `load` now refuse a row
with one word for its key, a figure, and a name whose first word the key cuts short, unless a figure is a column's sum or the count of records.
The cost is that `Total,Totalt,12.5,` needs `--footer-rows`. Tests: `TwoReadings.OfAnUnlistedKeyThatIsALabelDropNoRecord` and
`OfATotalWithWordsNeedNoOptionIfTheRecordsBearItOut`.

With no name, as in `Last,5,`, an unlisted key has the very form of `Average,5,`. With another name, as in `Total,Acme,55.1,`, it has that of
`Total,NYSE,55.1,`. The manual states that such a row is taken for no record.

**A count in brackets.** `(37 rows)` was refused as a bad row. It is now a trailer, whose count must agree. Test:
`TwoReadings.OfACountInBracketsNeedNoOption`.
