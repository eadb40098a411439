# A bar inside cells was taken for the separator

**Found by** a model tester, on real processes.

**How it showed.** A file of comma rows with no header and a `|` in each was refused on some days.

**Cause.** The row that the 64 KiB sample cut counted for the bar and not for the comma.

**Fix.** The sample ends at a line's end.

**Cost.** None.

**Test.** `RowReader.FindsTheSeparatorWhereverItsSampleEnds`.
