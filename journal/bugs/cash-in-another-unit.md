# Cash was counted in another currency than its amount's

**Found by** a model, which tried variants of confirmed files.

**How it showed.** After `Cash EUR,,€500` was confirmed, `Cash EUR,,$540` counted as 540 EUR in a complete total. So did pence and a percentage.
Foreign cash that had lost its quantity was counted at its converted value.

**Cause.** The currency came from the line's first code, and the amount's own sign was dropped.

**Fix.** Cash whose amount has another sign or unit is not valued. Nor is cash with only a value, beside a rate or in a column of another currency.

A first try also doubted the yuan's `¥`, a peso's `$` and a dinar's three decimals.

**Cost.** None on the ordinary files.

**Test.** `Evidence.CashIsNotCountedInAnotherUnitThanItsAmountHas` and `ForeignCashIsNotWorthItsConvertedValue`.
