# A relay's restart hides that the next relay has hung

**Open. Found by** a model tester. The second of two relays hung, and writes were refused. After a restart of the first, 88 of 88 acknowledged writes
never reached the terminal, and the feed was healthy. 0.5.0 does the same.

**Cause.** A relay expects answers only from an output that has given one since it started. A terminal or a modulator never does.

**Not fixed.** Time ran out before any attempt. A relay must be told which outputs cannot answer, as a server is by `unwatched`.
That changes every command with a unicast `--to`.

**Test.** `test_a_relays_restart_does_not_hide_that_the_next_has_hung` is an expected failure.
