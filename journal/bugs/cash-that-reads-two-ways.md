# Cash of 12.500 was taken for 12.50

**Found by** a model tester, on real processes.

**How it showed.** The total was a complete 232.50 for 12,720.

**Cause.** Only a quantity that read two ways raised the question of the decimal mark.

**Fix.** So does the value of a line with no quantity.

**Cost.** Such a layout asks once.

**Test.** `Evidence.CashThatReadsTwoWaysIsAQuestion`.
