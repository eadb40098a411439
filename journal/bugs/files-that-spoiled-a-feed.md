# Sixteen files left a feed unlike themselves

A model tester found these. Each roll ended with status 0.

| The file | The cause | Now | Test, in `Draft` |
|---|---|---|---|
| Seconds beside one zero, or dates beside one in 2055, were read as nanoseconds. | The check looked at the least and the greatest, so one odd value turned it off. | It counts the values that look like another unit. Half of them, or one beside a real date, refuse the file. | `SeesTimesInAnotherUnitBesideOddOnes` |
| Seconds were read as the remembered milliseconds. | Any format turned that check off. | Only one that is given with the file does. | The same |
| `Price(USD)` filled `Price`, and not `Price (USD)`. | The last field that fitted won. | The closest wins, and a tie is refused. | `KeepsApartColumnsThatDifferOnlyInDecoration` |
| An ignored `Close` hid `Close (USD)` once it had gone. | Decoration was dropped from any name. | Not between two columns of the first file. | The same |
| Under `--columns`, a first record with a word for a number was taken for a header, and deleted. | The header's cells were not among those passed over. | They are, and a row with a listed key is no header. | `TakesNoFirstRecordForAPartOfTheHeader` |
| A first record with an empty first cell was taken for a row of units. | Only the first cell was looked at. | So is the key's, and a mark for no value is no unit. | The same |
| A record with few values was taken for the remembered footer. | A record had to be half full. | One value will do, unless it counts the rows. | `TakesNoSparseRecordForARememberedFooter` |
| In joined files, the second byte order mark became part of a key (two files). | Only the first was dropped. | Any row's is. | `SeesWhatJoiningCuttingOrASpreadsheetHasDone` |
| A file that ended in zero bytes deleted its missing rows. | They were valid text. | They are refused. | The same |
| The key `92826E108` came back from a spreadsheet as `9.28E+112`. | Only numbers were checked for that. | Keys are too. | The same |
| `1,010.50` without quotes, in a row whose last cell was empty, shifted the row's values. So did `Foo, Inc` (two files). | Any row could have empty cells beyond the header's. | Only as many as the header or most of the first rows have. | `DoubtsARowThatAloneHasACellTooMany` |
| UTF-8 was read as the remembered cp1252. | Nothing asked. | A file that is valid UTF-8, and not ASCII, is refused. | `ReadsNoUtf8InARememberedEncoding` |
| `%H%M%S` read `13005` as 13:00:05. | `strptime` is greedy. | Parts that touch must read the same with their leading zeros. | `ReadsNoTimeThatHasLostAZeroAsAnother` |

The cost: a file in which only a few rows end with a stray separator needs `--trust-file`. A real footer that has a record's shape and one number other than the count now needs `--footer-rows` with each file. Under
`--columns`, a first record with a new key and words for all of its numbers is still taken for a header, which the load reports.
