# An empty section of shorts negated the longs below it

**Found by** a model tester, on real processes.

**How it showed.** Once the last short was covered, the total was a complete -2,000 for 2,000.

**Cause.** A title ends a section only after a row, so that a subtitle does not.

**Fix.** The bug is open. Letting every title end a section [misread subtitles](subtitle-negates-later-longs.md), and was undone.

**Test.** `RowChoices.AnEmptySectionOfShortsNegatesNoLongs`, an expected failure.
