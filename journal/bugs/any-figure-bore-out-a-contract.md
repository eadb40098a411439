# Any figure bore out a contract, and a second price unvalued a share

A model tester found that an ask, an underlying's price or the days to expiry passed for the value of an option with no multiplier, which
was then counted at a hundredth. And `Bid`, `Open` or `Previous Close` beside a price left every share unvalued, which 0.3.0 had not done.

One figure that fitted was enough, and no unknown column could be a price once the file had one. Now only a column that is headed as a value
bears out a contract with no multiplier, and the names of a day's quotes may be prices. We did not let every unknown column be a second price,
since a small bond's value is near its price.

Tests: `Doubt.OnlyAValueBearsOutAContract` and `Doubt.ASecondPriceIsHarmless`.
