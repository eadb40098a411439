# Some signs and titles still go unread in rolls and holdings

**Open.** A model tester found these on real processes, with files of its own. No fix was tried, and they have no tests.

| File | What happens | Seen |
|---|---|---|
| A roll in which most rows have an unquoted `1,010.50` and an empty last cell | The close is stored as 1.00. | 2 of 2 |
| A roll under the title `Prices (GBp)` | 2150 is stored for 21.50. `Prices in GBp` is rightly refused. | 2 of 2 |
| A roll of 36 rows under `Prices of 40 instruments` or `Partial extract` | The missing keys are deleted. | 2 of 2 |
| Holdings with a column `Sign` or `+/-` that holds `+` and `-` | The total is 4,000 in place of 0, and complete. | 2 of 2 |
| Holdings described as `IBM 4.25% 15/05/2049` or `IBM Warrants` | They are valued as shares. | 2 of 2 |
| A whole file of 38 rows with `Generated in 52 ms` or `Report no: 57` | Its roll is refused, though the first file had the same line with another number. | Once each |

The rolls' causes are in `table_file.cpp` and `passed_over.cpp`. Those of the totals were not traced.
