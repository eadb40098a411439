# A published text became a formula in a sheet that splits at semicolons

**Found by** a model tester, with LibreOffice, which computed 42 from the name `Acme;=6*7;`.

**Cause.** The table was made safe for commas alone. Under another separator its quotes mean nothing, so a semicolon or a line break began a new cell.

**Fix.** Semicolons, bars and control characters are written as `CHAR(n)` within the formula that gives the text.

**Cost.** A program that reads `format=csv` gets such a formula for those texts too.

**Test.** `SheetText.HoldsNothingThatAnotherSeparatorCouldTurnIntoAFormula`.
