# A portfolio stayed refused after the cache had room again

**Found by** a model tester, on real processes.

**How it showed.** Watches filled a cache of 2 MB, and a portfolio of 500 holdings was refused. After they had been
closed it was still refused, while a new portfolio of the same file had its total. That was so both attached and in the
program's own terminal.

**Cause.** A read that was refused for room stays refused. `Valuer` keeps that watch of prices, and opens another only
when the rules or the keys change.

**Fix.** After a refusal, the next call opens its watches afresh.

**Test.** `test_a_portfolio_is_valued_once_a_full_cache_has_room_again`.
