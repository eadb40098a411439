# Signs, totals and cash went unread under other headers

A model tester headed the values `Net Market Value` or `Ending Value`. A value of -400 counted as 400, a total went unchecked, and cash of 5,000
with a quantity of 1 counted as 1. Figures under such headers were only compared by size, and only for instruments.

Under any header, a negative figure that fits the value of a positive quantity is now a doubt, and so is cash of 0 or 1 beside a larger
figure. Five more headers are read as values. A total under a header that is still unknown is not checked.

The same tester found other spellings of known signs, which are now read: `Sell Price`, four codes, letters under `Category`, a negative
`Margin Account`, a page number in a wide row, and a bond with a `Coupon` or a date that it is due. These are more words, and not a rule.
The cost is a question for a `Sell Price` that is only a target, and for a `Base Market Value` in a currency that no line has.

Tests: `Doubt.ValuesUnderOtherHeadersHaveSignsTotalsAndBalances` and `Doubt.SalesDebtsPagesAndBondsHaveOtherSpellings`.
