# Names took the time that a valuation's rates needed

**Found by** a model tester, on a market far larger than the cache.

**How it showed.** `value --currency USD --timeout 35` exited with 3 at "60 of 66 in hand". With `--no-names` it answered in 14 to 22 s.

**Cause.** The prices tell which rates are needed. The valuation waited for names until its deadline, and only then looked at the prices.

**Fix.** With a currency, it waits for names only once it has the prices and the rates. The names are collected meanwhile.

**Cost.** A valuation with a currency whose names come late is computed once more.

**Test.** `test_a_valuation_asks_for_its_rates_before_it_waits_for_names`.
