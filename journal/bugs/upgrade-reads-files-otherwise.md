# After the upgrade from 0.4.0, a roll left out a row or a column

**Found by** a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| The ticker `TOTAL` kept its old price and was marked, though it ended the file. | The draft ignored the remembered `--all-rows`, and took the row for a footer. | That option stands for `--footer-rows 0`. A roll is also refused if a line above or below its table reads as the record of a key to drop. |
| `LastPrice` no longer filled `last_price`, and rolls exited with 0. | Names had to break into the same words. | Where no field matches so, one that differs only in spaces does. |

**Cost.** A source that 0.5.0 drafted keeps its mistake until it is edited.

**Tests.** `Draft.ReadsAFileAsTheReleaseThatMadeItsFeedDid` and `Roll.IsRefusedIfItsSourceTakesALiveRecordForAFooter`.
