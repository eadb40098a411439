# A ticker that was spelled like a column ended the table

A model tester found this. `LOW,halted,halted` after a blank row, under `symbol,high,low`, was taken for another table's header,
and 51 of 101 records were passed over.

The key's cell counted as a column's name. Alone it now counts only if it names the key's own column, in a row with no mark for no value.

Test: `Draft.TakesNoTickerForTheColumnThatItIsSpelledLike`.
