# A sound address of three lines was refused

**Found by** a model tester, on real processes.

**How it showed.** A file of three columns was refused for a stray quote if a field with `line_breaks` holds the lines `1 Elm St`, `Suite 4, Floor 2, Tower B` and `Salem, OR, 97301`. Release 0.5.0 loaded it.

**Cause.** `spans_rows` took enough separators for a whole row between the first and last lines, although that row would be no record.

**Fix.** A middle line counts only if it reads as a record.

**Cost.** None was found.

**Test.** `SourceReader.TakesAnAddressOfThreeLines`.
