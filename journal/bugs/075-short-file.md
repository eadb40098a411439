# A roll deleted keys although its file showed that it was short

**Found by** a model tester, on real processes.

**How it showed.** 85 rows above `Record count: 100` or an error page deleted 15 keys. A flipped bit at the start of a
gzip member deleted 200.

**Cause.** A count was used only if it agreed, any remark could end a file, and zlib's `gzread` takes a bad member for
the end.

**Fix.** Every command refuses a count that disagrees, an error message, and gzip bytes outside a sound member. Words
alone would miss the next error page, so a roll also needs the ending of its series' first file, or a usual trailer.
That catches a directory that has lost its trailer too. See [Whose keys a roll may delete](../roll-ownership.md).

**Cost.** A count that includes the header, or a new disclaimer, needs `--trust-file`. Zeros after a gzip file are
refused.

**Test.** `Draft.RefusesAFileThatShowsThatItIsShort`, `Gunzip.*` and
`test_a_roll_deletes_nothing_unless_it_has_read_the_whole_file`.
