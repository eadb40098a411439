# A German sheet read 12357.345 as 12,357,345

**Found by** a model tester. LibreOffice Calc with German settings took the point for a separator of thousands.

**Cause.** Numbers were written with a point and just the decimals that they had.

**Fix.** Three decimals get a zero after them, so such a sheet sees text. `decimal_comma=1` gives it numbers. An exponent or a formula would serve every locale, but would change each cell for programs that read the table.

**Test.** `Sheet.HasNoNumberThatCouldPassForThousands`.
