# The ledger took a key for dropped while its record had no mark

**Found by** a model tester. The second row was in the project's own manual.

| How it showed | Cause | Fix |
|---|---|---|
| `source purge` deleted a record whose mark had been cleared with `HSET key dropped_on ""`. | The ledger followed only `HDEL`, and a purge asked only the ledger. | Any write that clears a mark takes the key from its source. A purge also reads the mark, for ledgers that 0.5.0 left so. |
| A tick brought a deleted key back unmarked, if the record was within 8 bytes of 16 KiB. | The mark is planned after its batch, which could no longer be refused. | The version is planned again with fewer batches, until that one is alone and is refused. |

**Cost.** A publisher that blanks `dropped_on` with every write now keeps its keys from being marked for longer than a tick.

**Tests.** `Roll.APublisherTakesAKeyFromItsSourceByDeletingTheMark`, `Roll.APurgeSparesARecordThatLacksTheMarkOfItsLedger` and `Roll.ATickIsRefusedIfItWouldListADeletedKeyWithNoRoomForItsMark`.
