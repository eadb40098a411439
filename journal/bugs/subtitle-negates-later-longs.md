# A subtitle of shorts negated the longs of a later file

**Found by** a model tester, on real processes.

**How it showed.** Below `Short` stands the subtitle `Equities`. The answer `skip`, which was right in 0.5.0, ended the section, and gave a complete 2,400 for 1,600. So it did on a line of dashes. The proposed answer, `minus below`, gave 1,600, but a later file with `Equities` below `Long` then got a complete -2,000 for 2,000, with no question. After `skip`, release 0.5.0 got both files right.

**Cause.** An unreleased fix made every skipped title end a section (`take_title`), so a subtitle had to repeat its title's choice. That answer was kept by its wording for every file, and not for its portfolio.

**Fix.** That change is undone, so `skip` ends a section only after a row. `minus below` and `skip below` are kept by their wording only if
the title itself says short, sold or trades. Any other holds [below the same titles](empty-section-of-shorts.md).

**Cost.** A title in another language asks again when the titles above it change.

**Test.** `RowChoices.ASubtitleOfShortsNegatesNoLaterLongs` and `ThatOnASubtitleHoldsUnderNoOtherTitle`.
