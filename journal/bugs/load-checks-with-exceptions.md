# Exceptions in the checks on cells let wrong values load

**Found by** a model tester, on real processes.

**How it showed.** Two stray quotes in an ignored column swallowed 17 rows. `202706` became a time in 1970, and `012345678` lost its zero. A price of
`1,250.00` in a file of one row was stored as 1, and so was 19.50 in a short file that was cut.

**Cause.** Ignoring a column allowed line breaks in it. Only some lengths of count were held against 1970. The width came from the first row and
not the header, and a last cell was judged only after ten rows.

**Fix.** Those exceptions are gone. An unread cell that has the separators of two rows is refused, even under a source that 0.5.0 declared. A
whole number with a leading zero needs `leading_zeros`.

**Cost.** A source of padded numbers must be drafted again. A short file that was typed with no last line break may need `--trust-file`.

**Test.** `SourceReader.SeesASplitOrACutInAShortFile`, `LetsNoIgnoredColumnSwallowRows` and `TakesNoCodeForANumberAndNoShortDateForACount`.
