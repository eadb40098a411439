# Cash of 12.500 was taken for 12.50

**Found by** a model tester, on real processes.

**How it showed.** The total was a complete 232.50 for 12,720.

**Cause.** Only a quantity that read two ways raised the question of the decimal mark.

**Fix.** So does any amount of cash. A first fix spared files whose cells are parted by commas, where a bare point passed for the decimal mark.
That also made 1.5 shares of `1.500`, which 0.4.0 had refused. Such a point now needs another figure to explain it. Cash that alone has three decimals
is not valued even then.

**Cost.** A bare list with a fraction such as `10.523` asks once.

**Test.** `Evidence.CashThatReadsTwoWaysIsAQuestion` and `Confirming.ANumberThatEitherMarkExplainsIsAskedAbout`.
