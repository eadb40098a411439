# A pinned valuation put its own time out of reach

**Found by** a model tester, in 8 of 8 tries.

**How it showed.** After one `value --at T --currency USD` through a daemon, every later read or valuation at T aborted with `time_missed`.

**Cause.** A valuation that needs a rate [replaces its watches](large-watch-beside-its-successor.md). To learn whether the new one had been refused, it read that watch
and threw the answer away. The terminal counted the newest version as returned, and no new snapshot may begin before such a version.

**Fix.** It asks the core whether the watch was refused, which makes no answer. No other path of a pinned call reads the newest version.

**Cost.** None. Each replaced watch saves the making of one answer.

**Test.** `test_a_pinned_valuation_that_needs_a_rate_leaves_its_time_to_later_calls` failed without the fix.
