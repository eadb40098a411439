# A portfolio stayed wrong after one refusal

**Found by** a model tester, on real processes.

**How it showed.** A program had 3,999 watches, so a portfolio's first valuation was refused. It closed them and asked
again. A standard file then gave 10 USD and 50 EUR, not partial, where the feed's rate makes 110 USD. An unconfirmed
file had two holdings at each other's prices, and a total of 200,100 for 30,300. With 3,000 watches both were right.

**Cause.** `Valuer::read_file` and `Valuer::ask_for_rates` changed the holdings and the request before `start_watches`,
which may throw. Nothing then started the watches again, and `value_portfolio` pairs the new holdings with the old
watch's records by position.

**Fix.** `start_watches` forgets the feed's rules until its watch is open, so the call after a refusal starts over.

**Test.** `test_a_portfolio_is_valued_rightly_after_a_refusal` in `tests/end_to_end/test_known_client_faults.py`.
