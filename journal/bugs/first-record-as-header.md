# With `--columns`, a first record was dropped as a header, and a header was kept as a record

**Found by** a model tester. `TOPIX,Index fund` above `7203,Toyota` was dropped. `Ticker,Company` above text was drafted as a
record, and `create` then refused the file.

**Cause.** Any word above a column of figures proved a header, and nothing else did.

**Fix.** A name for a key proves a header, and so does the header that the feed remembers. If only the key is a word above
figures, or only the key is in capitals, the file is refused with both options.

**Cost.** A header such as `RIC,Price` needs `--trust-file` when it is first seen.

**Test.** `TwoReadings.OfTheFirstRowAreRefusedUnlessItNamesAKey`.

**Above nothing but text,** `Sym,Descr` was still loaded as a record. A first row is now refused with both options if its key has small
letters, most keys below have none, and it has no figure. The cost is that an unlisted `ABRpA` in that place needs `--keep-line`.
`SYM,DESCR` is spelled as a ticker and its name are, so nothing tells it from a record, and the manual says so. Test:
`TwoReadings.OfAnUnknownHeaderAboveTextMakeNoRecordOfIt`.
