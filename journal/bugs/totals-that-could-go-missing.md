# A file could lose its closing total unnoticed

**Found by** a model, while it read the checks.

**How it showed.** A confirmed file that was cut between rows gave a complete total, if it had the standard headers or several currencies.

**Cause.** What was left passed as the standard format. A total of several currencies was skipped, and so was not required.

**Fix.** A layout's missing total outweighs the standard format. A total of several currencies is checked by the file's own rates. Without those it
is a question, and is still required.

**Cost.** A standard file with the headers of such a layout asks once.

**Test.** `Confirming.AFileThatLacksItsTotalAsksAgain` and `Evidence.ATotalOfSeveralCurrenciesIsNeededThoughItCannotBeChecked`.
