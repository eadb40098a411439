# A default multiplier of zero valued a line at nothing

A model tester set `default_multiplier` to 0, and a line with no multiplier counted as zero in a complete total. The feed's own
multipliers were checked for their sign, and the default was not. `pricing_rules` now refuses a default that is not positive, both
when the rules are applied and when a terminal reads them. A feed that already has one gives no valuation until its rules are mended.

Test: `Doubt.RefusesADefaultMultiplierThatIsNotPositive`.
