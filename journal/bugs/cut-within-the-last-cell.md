# A file that was cut within a row's last cell looked whole

**Found by** a model developer, while reading the checks of a roll.

**How it showed.** A download that stopped at `950.2` or `95` for `950.25` stored that price, and its roll deleted the keys below it.

**Cause.** The row had all its cells, and a missing line break at the end of a file is allowed.

**Fix.** A series remembers whether its first file ended with a line break, and a roll that lacks it deletes only if its last cell has
all its decimals, or the file is sorted and lacks no later key.
 Any file without one is refused if its last cell alone is empty or has fewer decimals, below ten or more rows.

**Cost.** A file whose rows end in whole numbers or text, and that an editor saved without its last line break, may need `--trust-file` to delete.

**What stays.** A plain load cannot see a cut within a whole number or a text.

**Test.** `test_a_file_that_was_cut_within_a_row_deletes_and_spoils_nothing`.
