# The tests' instrument files under 0.4.0 and 0.6.0

Declared sources replaced many guesses of 0.4.0. To see what went with them, every file under 2 MB that the tests of importing, drafting and loading write in either release was
run through both programs. Each was drafted alone. The first of each test also made a feed, into which the others were loaded as dry runs. Only the options of end-to-end
tests were kept, and no history of earlier loads. A model judged each file that only 0.4.0 refused.

| | Files | Both take | Both refuse | Only 0.6.0 refuses | Only 0.4.0 refuses | The same, before the fixes below |
|---|---|---|---|---|---|---|
| Drafts | 2,075 | 1,848 | 131 | 30 | 66 | 87 |
| Loads | 1,835 | 718 | 706 | 356 | 55 | 91 |

Those that only 0.6.0 refuses were not judged.

## What was mended

| The fault | Test |
|---|---|
| A trailer or a heading overwrote the record whose key was its label, as `END,OF FILE,,` did. | `FilesEnd.ATrailerNeitherOverwritesARecordNorBecomesOne` |
| A last number that was cut was stored, as 623 for 6231. | `FilesEnd.AWholeNumberThatWasCutIsNotStored` |
| Numbers that were split at their thousands in every row were stored. | `SplitNumbers.AreRefusedThoughEveryRowHasOne` |
| A key that a spreadsheet had made a date was listed. | `FilesEnd.NorIsAKeyThatASpreadsheetMadeADate` |
| A first file that counted more records than it had was taken. | `Draft.RefusesAFirstFileThatSaysThatItIsShort` |
| A row of units with `GBp` was ignored under `Price (GBP)`. | `Draft.TakesNoPenceForPounds` |

## What only 0.4.0 still refuses

| | Loads | Drafts |
|---|---|---|
| Read rightly | 10 | 40 |
| The file may lack records. A roll only marks those, where 0.4.0 would have deleted them, and a draft names the odd line. | 32 | 9 |
| A row that may be a record is left out, with a note. | 0 | 9 |
| Wrong: a remark becomes a record. | 2 | 4 |
| Wrong: a row that may be a remark overwrites a record. It has only one sign of that, or is not the last. | 10 | 0 |
| Wrong: the columns are misread. | 0 | 4 |
| Wrong: a price was cut before its decimals. That was mended after this run. | 1 | 0 |

[Later fixes](bugs/strayed-and-spoilt-cells.md) refuse more of the wrong kinds. The comparison was not run again after them.
