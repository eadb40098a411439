# A mark for no price was rounded, and valued as a price

**Found by** a model tester.

**How it showed.** With `"no_value": [9223372036.854775807]`, ten shares that had no price totalled 92 billion, and the total was complete.

**Cause.** The schema is parsed as JSON, which holds such a number as a double. The air had `9223372036.854776`, which no price equals.

**Fix.** The rules are refused if a number with a point needs over 15 digits, or is whole and at least a million, as a long row of nines becomes.
The message says to write it in quotes. Terminals refuse such rules too, so a feed that already has them gives no wrong total.

**Cost.** `1e9` and `1000000.0` need quotes too, or no point.

**Test.** `PricingRules.RefusesRulesThatDoNotFitTheFeed`.
