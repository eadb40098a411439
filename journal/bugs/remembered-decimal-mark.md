# A remembered decimal mark misread a file of the other style

**Found by** a model tester, by reading.

**How it showed.** With a remembered comma, `1.234` in a file of comma-separated values would be read as 1234.

**Cause.** A remembered mark settled every doubt, as one given for this file does.

**Fix.** It does not if the separator suggests the other mark and no number in the file has the remembered one.

**Cost.** Such a file needs `--decimal-mark`.

**Test.** `Draft.DoubtsARememberedMarkThatTheFileDoesNotUse`.
