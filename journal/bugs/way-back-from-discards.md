# The manual's way back from a restore lost updates and forgot the air

**Found by** a model tester, on real servers.

**How it showed.** The manual said to put `data/discarded/for-LINEAGE` in the place of `data` on one server, and to recover there. On a server that had stopped early,
24 of 47 acknowledged writes were missing. After a restore by a fast clock, a lone server was healthy and acknowledged updates that its terminal ignored.

**Cause.** Each copy ends where its server stopped, and `recover` cannot compare stopped servers. The copy has no `highest-air`, so `recover` chose a lineage below the one on air.

**Fix.** The procedure replaces only `log` and `checkpoints`, on every server that has a copy, and recovers where `recover` prints the highest version.
A server keeps a current `highest-air` in each copy, so replacing all of `data` is safe too. `recover` refuses a shorter copy, since it needs every other server to answer or
to be confirmed off, and compares their logs.

**Cost.** The operator visits every server.

**Tests.** `test_the_way_back_refuses_a_shorter_copy`, `test_the_way_back_keeps_what_was_acknowledged_without_the_restored_server` and `test_terminals_follow_the_way_back_from_a_restore_that_was_ahead_of_the_clock`.
