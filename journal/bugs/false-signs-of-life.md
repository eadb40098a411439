# Refused batches and `source` commands passed for signs of life

**Found by** model testers.

**How it showed.** A publisher whose every batch was refused was never named, since each had a `PING ALIVE`. After a restore, `source apply` made a total of old prices complete.

**Cause.** A ping was submitted by itself as soon as it was parsed. Any `KESTREL.LOAD` counted as a load.

**Fix.** A ping inside `MULTI` is part of that batch. A loader's batch counts only if it writes, or says with `UPDATES` that its file changes nothing.
The Python publisher drops a ping that it could not send within 1 s.

**Cost.** A publisher that has only declared a source is silent after its deadline, until it loads. An older loader's file that changes nothing is no sign of life.

**Tests.** `Access.APingAliveInABatchSharesItsFate`, `Silent.IsOneThatOnlyChangesSourcesUntilItLoadsAFile` and `test_a_sign_of_life_is_not_kept_through_an_outage`.
