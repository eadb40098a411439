# A total that could not be converted was called complete

**Found by** a model's review of the code. With `--currency USD` and no rate for euros, the dollar total left the euros out, and the command exited with 0.

**Cause.** `Valuation::partial` did not look at the conversions.

**Fix.** A conversion with no rate makes the total partial, and a sheet's cautions name it.

**Test.** `Profits.ATotalThatLacksARateIsPartial` and `Sheet.SaysWhatItsTotalLacks`.
