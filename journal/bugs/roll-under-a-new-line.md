# A roll deleted under a line that said, in new words, that its file was partial

**Found by** a model tester, on real processes.

**How it showed.** A file of 36 of 40 rows, under `Partial extract` or `Prices of 40 instruments`, deleted the other four keys. So did
`Service unavailable` among the records, which passed for a section's title.

**Cause.** Titles counted only if they had a listed word for a count or an error.

**Fix.** [Every line round the table is compared](../roll-doubts.md) with the series' first file. A message that is padded to a record's
width, and a key that has lost its leading zeros, stop deletes too.

**On the way.** Plain labels were at first harmless anywhere, which let `End of data` through in mid-file. `File 1` passed as a rounded sum of 0.5.

**Cost.** A source that rewords a title, or loses a section, needs `--new-ending` once. So does the first roll of a titled file after an upgrade.

**Tests.** `test_no_new_line_lets_a_roll_delete`, `test_a_row_that_may_be_a_message_or_a_damaged_key_stops_a_roll` and `Surroundings.*`.
