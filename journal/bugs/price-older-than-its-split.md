# A price from before an announced split was valued after it

**Found by** a model tester. A file announced the date ahead, the share ticked, and the night's roll kept that tick. Once the day came, 200 shares got a complete total of twice their worth.

**Cause.** Nothing compared the price's time with the split's.

**Fix.** A price whose `price_time` is before the `action_date` gives no value.

**Cost.** A price that was adjusted on the evening before is not used until the share next trades.

**Test.** `Splits.StopAPriceThatIsOlderThanThey`.
