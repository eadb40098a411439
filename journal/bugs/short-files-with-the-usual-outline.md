# Short files had the outline of whole ones

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A row that was cut to `20250226` passed for the trailer `60`. | A plain label's count was not remembered. | A trailer's is. |
| `Seite 1 von 2` and `Page 2 of 2` deleted. | Only English pages were read, and only for being the last. | A 1 followed by the number of such lines is a fact to be kept. |
| `total=105 limit=100` deleted above 100 rows. | Any number of the line could be the count. | A count or a zero is tied to the name before its `=` or `:`. |
| `Securities No: 60` deleted above 54 rows. | Every `No` made a serial number. | Only that of a report, a file and the like does. |
| A file was cut, and had lost a trailer that its source had gained. | Only the first file's was expected. | A trailer that is beyond doubt is learnt. |
| `PARTIAL FILE` became a usual line. | `--take-over` learnt every line. | It needs `--new-ending` or `--trust-file` for that. |
| `EODDELTA20250225` passed for `EODFULL20250224`. | A word with a figure was masked whole. | Letters beside six figures or more are words. |

**Cost.** A source that sends a trailer once and then drops it needs `--new-ending` once. That file cannot be told from one that was cut.

**What stays.** A file with no trailer that is cut just before a row's line break looks like one that an editor has saved.

**Tests.** `Surroundings.DifferByAWordOrByWhatANumberSays`, `test_the_stump_of_a_row_is_no_trailer`,
`test_a_trailer_that_a_source_has_gained_is_expected_from_then_on` and `test_a_take_over_learns_no_new_line`.
