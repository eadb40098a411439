# An interrupted recovery could not be run again

**Found by** a model tester, on real processes.

**How it showed.** If its order reached only some servers, a second run was refused, and a start asked about two histories.

**Cause.** The first run's own state passed for a later checkpoint.

**Fix.** `recover` passes over a server that holds an unopened restore of the same version.

**Tests.** `test_a_recovery_that_reached_only_one_other_server_can_be_run_again`.
