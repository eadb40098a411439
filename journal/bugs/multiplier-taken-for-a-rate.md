# A multiplier of 100 passed for the yen's rate

A model tester valued a bond in yen beside a share in dollars, and got a complete total 100 times too high. 0.3.0 said partial.

The check guesses the currency that a file reports in by the fewest doubts, so it chose the one that hid the error: 100 is within a factor
of 2 of 130. Now a guessed rate beyond that slack is not applied to a contract that has no multiplier, or to a factor of 100 within 0.2%.
Pence are exempt. The cost is a question when the real rate is that near to 100.

Test: `Doubt.AGuessedRateDoesNotExplainAMultiplier`.
