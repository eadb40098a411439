# One record ended the table

**Found by** a model tester, on real processes.

**How it showed.** `TGX,halted,halted` after a blank row was taken for a second header. `create` dropped the rest of the
file, and a roll deleted it.

**Cause.** The test for a header knew neither the marks for no value nor which column was the key, and the rest was
never read.

**Fix.** A row with a record's shape and none of the header's names is a record. After a second header the rest is read,
and a row that could belong to the first table refuses the file. So does one above the header. A roll is also refused if
any line that was passed over has a key that it would delete.

**Cost.** A second table as wide as the first, with none of its names and numbers in the same columns, needs
`--trust-file`.

**Test.** `Draft.TakesNoRecordForAnotherTablesHeader` and
`test_a_roll_deletes_nothing_unless_it_has_read_the_whole_file`.
