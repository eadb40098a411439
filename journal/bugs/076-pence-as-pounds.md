# A column in pence filled a field in pounds

**Found by** a model tester, on real processes.

**How it showed.** 1050 under `Price (GBp)` was stored in `Price (GBP)`.

**Cause.** Names were compared without case.

**Fix.** Names do not match if they differ in a minor unit, which is two capitals and a small letter, or in the case of
a short symbol in brackets. More minor units count as a change of unit.

**Cost.** A header that a spreadsheet has put in capitals no longer matches a field in `GBp`.

**Test.** `Draft.TellsUnitsApartByTheirCase`.
