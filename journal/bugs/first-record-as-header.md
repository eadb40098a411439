# With `--columns`, a first record was dropped as a header, and a header was kept as a record

**Found by** a model tester. `TOPIX,Index fund` above `7203,Toyota` was dropped. `Ticker,Company` above text was drafted as a
record, and `create` then refused the file.

**Cause.** Any word above a column of figures proved a header, and nothing else did.

**Fix.** A name for a key proves a header, and so does the header that the feed remembers. If only the key is a word above
figures, or only the key is in capitals, the file is refused with both options. A header of unknown words above nothing but
text still cannot be told from a record.

**Cost.** A header such as `RIC,Price` needs `--trust-file` when it is first seen.

**Test.** `TwoReadings.OfTheFirstRowAreRefusedUnlessItNamesAKey`.

**Still open.** `Sym,Descr` above nothing but text is loaded as a record. The strict expected failure is
`TwoReadings.OfAnUnknownHeaderAboveTextMakeNoRecordOfIt`.
