# Cash one column before its place could not be counted

**Found by** a model tester, on real processes.

**How it showed.** Pending activity on a narrow line, in a file written in Fidelity's layout, left the total partial. Release
0.5.0 counted it.

**Cause.** An unreleased fix stopped reading cash from unread columns, where it had found account numbers.

**Fix.** A line narrower than its table may end with a sum that has a currency sign, just before its empty value.

**Cost.** None on the ordinary files.

**Test.** `Evidence.CashOnANarrowLineMayStandBeforeItsColumn`.
