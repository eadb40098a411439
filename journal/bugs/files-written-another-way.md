# A load takes a file as written though it is written another way

**Found by** a model tester, on real processes. It is open, and each load has status 0.

| How it shows | Cause | What a fix would need |
|---|---|---|
| `Bid,Size,Ask,Size` becomes `Ask,Size,Bid,Size`, or two groups change places in a header of two rows. Values go to the other side's fields. | Repeated names are numbered from the left. | The order of the columns in each source's note, which is a stored format |
| A spreadsheet saves `146423` as `1.46E+05`, or the code `92826E108` in a text column as `9.28E+112`. | Each is a legal value. Only keys, and whole numbers of 12 digits or more, are checked for this. | A comparison of each cell's form with the feed's value. Some sources always write exponents. |
| `$30.13` becomes `€28.13`, or `Close` becomes `Close (EUR)` or `Close (prev)`. | Signs and remarks count as decoration unless the feed remembers a unit. | A memory of each column's decoration |

No fix was tried.

**Test.** Each case of `test_a_file_that_is_written_another_way_changes_no_value` is a strict expected failure.
