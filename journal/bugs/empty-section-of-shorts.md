# An empty section of shorts negated the longs below it

**Found by** a model tester, on real processes.

**How it showed.** Once the last short was covered, the total was a complete -2,000 for 2,000.

**Cause.** A title ended a section only after a row, so that a subtitle would not.

**Fix.** Every title ends it. One that comes before any row is a question, whose answer holds for that portfolio.

**Cost.** A saved layout with such a subtitle asks once.

**Test.** `RowChoices.ATitleThatEndsAnEmptySectionIsAQuestion`.
