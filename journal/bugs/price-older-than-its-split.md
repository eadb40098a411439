# A price from before an announced split was valued after it

**Found by** a model tester. A file announced the date ahead, the share ticked, and the night's roll kept that tick. Once the day came, 200 shares got a complete total of twice their worth.

**Cause.** Nothing compared the price's time with the split's.

**Fix.** A price whose `price_time` is before the `action_date` gives no value.

**Cost.** A price that was adjusted on the evening before is not used until the share next trades.

**Left.** Without a `price_time`, nothing on air says which side of the split a price is from. Two cures were reasoned, and neither was built.
Stopping the position for the split's whole day would stop right prices too, and still miss a share that does not trade on that day. Having a load hold an announced date back
would hide the split from holdings that allow for it, with the same wrong total. `Splits.StopAPriceFromBeforeThemThoughTheFeedDatesNoPrice` is an expected failure.

**Test.** `Splits.StopAPriceThatIsOlderThanThey`.
