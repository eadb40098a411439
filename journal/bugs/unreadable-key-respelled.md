# A key in an unpaid channel was valued as another instrument

**Found by** a model tester, on real processes.

**How it showed.** Options under `O:AAPL` and `O:MSFT`, worth 650, gave 45,000 at the shares' prices, and the guess could be confirmed.

**Cause.** A key that could not be read counted as absent, so its near match was proposed.

**Fix.** A quote says that its key is unreadable, and such a key is not respelled.

**Cost.** None is known.

**Test.** `Evidence.AKeyThatCannotBeReadIsNotRespelled`.
