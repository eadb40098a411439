# An example dropped a repeated position

**Found by** a model tester. `value_portfolio.py` gave 500 for `AAPL=100 AAPL=50` at a price of 10.

**Cause.** A later lot replaced an earlier one in a dictionary. **Fix.** Lots are added up, at no cost.

**Test.** `assert_values_a_portfolio` in test_library_use.py gives each key twice.
