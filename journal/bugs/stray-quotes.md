# Two stray quotes hid rows from a roll

**Found by** a model tester, on real processes.

**How it showed.** Two ditto marks 100 lines apart made one cell. The roll deleted 100 keys, and gave one record
another's values.

**Cause.** That is legal CSV, and nothing looked inside the cell.

**Fix.** A cell that spans lines is a bad row if it has just the separators that those lines would have as rows, or if
one of them is a whole row.

**Cost.** Text that really looks so needs `--trust-file`.

**Test.** `Draft.SeesRowsBetweenStrayQuotes`.
