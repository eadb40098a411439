# A roll deleted on a sheet with a date for a key, or with rows filtered out

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| `MAR1` had become `01-Mar`, and the roll deleted `MAR1`. | It looked like a change of ticker. | A roll that drops keys is refused if a new key, or a part of one, is a date in a form that none of the source's keys had. |
| The row numbers started at 6, and the roll deleted five records. | They were a column like any other. | It is refused if a column with the name of row numbers has gaps, and no more than the dropped keys could fill. |

**Considered.** Pairing each date with the key that it came from needs every country's order of day and month. Judging any column of rising numbers
would refuse a source whose instruments have serial numbers. Keys in exponent form were refused already.

**Cost.** A source's first key in the form of a date needs `--trust-file`, if that roll drops keys. So does the first expiry from a file whose `No` stays with its records and had no gaps.

**What stays.** A date passes if the source has keys of that form already, or if its month is not written as in English or German. Row numbers are not seen if their column is ignored,
is not of type `int` or has an unknown name, and they cannot show that the last rows have gone. The case `Lp` of the last test below is a strict expected failure.

**Tests.** `test_a_roll_deletes_no_record_whose_key_a_spreadsheet_made_a_date`, `test_keys_that_are_dates_come_and_go`,
`test_repeated_keys_and_numbers_that_stay_with_their_records_show_no_missing_rows` and `test_a_roll_deletes_nothing_if_its_row_numbers_show_that_rows_are_missing`.
