# Whole coins, halves, a large sale and pence give wrong totals (open)

**Found by** model testers, on model-written files. Each total is called complete, and each repeats on a real feed.

| File | Total | Cause | An ordinary file with the same shape | Expected failure in `WholeFiles` |
|---|---|---|---|---|
| `AAPL,10` and `ETH,2`, meaning coins | 2,050 USD, with two shares of the coin's fund | Only a fraction or a word marks a coin. | Two shares of that fund | `WholeCoinsUnderTheTickerOfTheirFundAreInDoubt` |
| A `Quantity` of 100 beside a `Sold Qty` of 400, sold after a split | 40,000 USD for 20,000 | A count above the quantity is taken not to come out of it. | 100 are left after 400 were sold. | `ASaleBesideSharesOwnedOrASmallStakeIsInDoubt` |
| A `Share` of 50% in two lines of equal value | 40,000 USD for 20,000 | The parts are exactly the lines' weights. | The same file, with weights | `HalvesThatFitTheLinesWeightsAreInDoubt` |
| `VOD.L,1000,GBP`, on a feed drafted from a list of three exchanges with no currencies | 70,500 GBP for 705 | The feed names no currency, so the file's stands. The price was in pence. | A feed whose prices are in pounds | `PoundsAreInDoubtBesideAPriceThatMayBeInPence` |
| Unfilled buys whose `Open Qty` equals their `Quantity` | 36,000 USD for nothing | A second count that equals the quantity is taken to bear it out. | Tax lots that are all still open | `AnOrderThatIsAllOpenOrABondWithNoCouponIsInDoubt` |
| `AAPL,0%,10000` under `Symbol,Coupon,Quantity` | 2,004,000 USD, with the bond as shares | Only a coupon above 0 marks a bond. | An export that writes 0 for a share's coupon | The same |

**What was weighed.** A doubt for any of them would make the ordinary file partial too, since nothing in the holdings tells the two apart. No fix was tried.
For the last, `draft` could warn of a column of several exchanges where there is none of currencies.
