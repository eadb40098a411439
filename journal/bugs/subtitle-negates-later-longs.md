# A subtitle of shorts negates the longs of a later file

**Found by** a model tester, on real processes.

**How it showed.** Below `Short` stands the subtitle `Equities`. The answer `skip`, which was right in 0.5.0, now ends the section, and gives a complete 2,400 for 1,600. So it does on a line of dashes. The proposed answer, `minus below`, gives 1,600, but a later file with `Equities` below `Long` then gets a complete -2,000 for 2,000, with no question. After `skip`, release 0.5.0 got both files right.

**Cause.** Every skipped title now ends a section (`take_title`), so a subtitle must repeat its title's choice. That answer is kept by its wording for every file, and not for its portfolio.

**Fix.** None has been tried. The bug is open.

**Test.** `RowChoices.ASubtitleOfShortsNegatesNoLaterLongs`, an expected failure.
