# An error message passed for a new listing, and a new listing for a message

**Found by** a model tester, on real processes, in the first form of [the comparison with earlier files](../roll-doubts.md).

**How it showed.** `ERROR,Rate limit exceeded,,429` was listed as a key, and four keys were deleted. An unpriced `SBP US Equity`, among keys
of that shape, stopped its roll.

**Cause.** Any number made a row a record, and any phrase or longer key without one made it a message.

**Fix.** A row is in doubt if it lacks a number that every listed row has, and either shares no word with their keys or stands out of order
where keys are missing.

**Test.** `test_a_new_listing_without_a_price_is_no_message`.
