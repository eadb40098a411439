# When a cost is known

## The problem

0.7.0 believed any figure under a column of costs. Model testers showed a loss of 75 as a gain of 717, and a gain of 60 as a loss of 23,700. A cost has a currency, a unit and a sign, and a file may leave each of them unsaid.

## The options

These were reasoned, and only the last was built.

1. **Check that the cost is near the price.** That catches a factor of 100, but shares do rise a hundredfold, and dollars are within a tenth of euros. It would be one more threshold that decides a meaning.
2. **Ask about every cost.** It is safe, but the standard format would need confirming, and a right total would be held up for its gain.
3. **Take the format's word unless the file or the feed gives a second reading, and then give no gain until the owner says which.** The total stays complete. Three roles say what the old two left open: `local cost`, `quoted cost` and `contract cost`.

A second reading comes from facts: a minor unit, a multiplier, a minus, a zero, several currencies, or figures that do not multiply out. The only tolerance is the last digit that each figure was written with.

## What it costs, and what is left

The first version let a column of currencies vouch for the value, and a model tester showed a dollar value beside `EUR`. So a file with bare values and no prices shows no gain once the market has moved, since 12,589.50 dollars cannot be told from euros after a rise of 9%. Its owner gives the role once.
A unit's cost in a file of several currencies is still believed, since it is a price. So is a bare cost in a file of one currency that has no other figures, though its owner's account may be in another. Nothing in such a file could show that.
