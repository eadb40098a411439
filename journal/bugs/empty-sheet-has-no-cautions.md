# An empty sheet did not name a silent publisher

**Found by** a model tester, on real processes.

**How it showed.** A publisher was silent, and a prefix that it may write had no keys. The JSON answer named it. With
`format=csv` the reply was only a header, as if the prefix were certainly empty.

**Cause.** `to_sheet` decides whether an empty table needs a row for its cautions before `SheetWriter` adds the silent
publishers and the unfinished load.

**Fix.** It asks the writer, which has them all.

**Test.** `test_an_empty_sheet_names_a_silent_publisher`.
