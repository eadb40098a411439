# An empty section of shorts negated the longs below it

**Found by** a model tester, on real processes.

**How it showed.** Once the last short was covered, the total was a complete -2,000 for 2,000.

**Cause.** A title ends a section only after a row, so that a subtitle does not.

**Fix.** A choice on a title within a section holds only below the same titles, with holdings in the same places. Anywhere else it is a
question, and the new choice `count below` ends a section that has no rows. Letting every title end a section was tried first, and
[misread subtitles](subtitle-negates-later-longs.md).

Random series of files with known totals then showed two more faults. An empty last section was saved as a footer, so its later rows were counted. A title
with a sum was no part of a subtitle's place. With those mended, all 7,590 files were right.

**Cost.** A file with sections asks once for each new order of its titles.

**Test.** `RowChoices.AnEmptySectionOfShortsNegatesNoLongs`, `ALastTitleIsAskedAboutOnceItHasRows` and `ASubtitleOfLongsEndsNoLaterShorts`.
