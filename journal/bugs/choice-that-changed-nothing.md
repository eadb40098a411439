# A mistaken choice that changed nothing in its own file gave later files a wrong total

**Found by** model testers, in each release. The last cases were the role of a column of zeros, and `skip` on an empty section above the header or at the end.

**Cause.** Only some titles and words were noted as untried, and no column was.

**Fix.** A role with no figure below it, a title with no rows, and a choice on a word or a row with no quantity are all untried, as is any title that stands just above another, which the seeded test found. They are asked about at the first file that they change. A skipped security is asked about when its quantity changes, and the output names it.

**Cost.** A right choice is asked about once more too. Layouts that 0.7.0 saved do not say which columns were empty, so theirs stand.

**Test.** `Portfolios.ARoleThatChangedNoRowIsAskedAboutOnceItDoes`, `AChoiceOnARowOfNoQuantityIsAskedAboutOnceItHasOne`, `ASkippedSecurityIsNamedAndAskedAboutAfterATradeInIt` and the seeded `NoMistakeOnAnEmptySectionGivesALaterFileAWrongTotal`.
