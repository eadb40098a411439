# Under an offset, a split's bare day was taken for one second

**Found by** a model tester. In a feed with `--utc-offset +05:30`, holdings from the morning of the split's day got a complete total of half their worth.

**Cause.** The day was stored as its local midnight, and the valuation knew only that of UTC.

**Fix.** `FeedInfo` tells the valuation the feed's offset. A file in another zone has its splits' days moved to the feed's as it is read. See [the design](../dates-of-holdings.md).

**Test.** `Profits.ABareDayIsADayUnderAnyOffset` and `test_a_splits_day_is_a_day_in_any_zone_and_holdings_may_be_of_this_moment`.
