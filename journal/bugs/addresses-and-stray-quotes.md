# Stray quotes passed for an address, and an address for stray quotes

**Found by** a model tester, on real processes.

**How it showed.** Two ditto marks swallowed rows in a field with `line_breaks`, with status 0. In an ignored column, a sound
address of two lines was refused, which release 0.5.0 loaded.

**Cause.** The check looked only at ignored columns, and only counted separators.

**Fix.** It looks at every column. The cell's first and last lines must complete rows that read as records, or have a whole
row between them. `--trust-file` overrules it.

**Cost.** Text that does read as rows needs `--trust-file`.

**Test.** `SourceReader.TellsAnAddressFromSwallowedRows`.
