# A pinned valuation gave no total when its names were late

A model tester ran `value --at` with names beyond the cache and 15% loss. The prices were in hand after 1 s, and after 10 s it aborted: it had waited
for the names until the snapshot ended. The time had passed, so it could not be asked again.

Now the prices and rates come first, and the wait for names ends at seven eighths of the snapshot's life. Our first try fixed that deadline at the
start, and lost names that would have come, because the announced cycle grew meanwhile. The cost is the names that come in the last eighth.

Test: `test_a_pinned_valuation_goes_without_names_that_do_not_air_in_time`.

A second model tester still got no total in 6 of 6 runs. A snapshot's life is shorter by the doubt about the clock, 2 s by default, and in a short cycle that is
more than the eighth. The status now has the core's own `oldest_allowed`, and the wait ends at seven eighths of that. The cost is the names that come in those 2 s.
The test is `PinnedValuation.GivesUpItsNamesBeforeItsSnapshotEndsThoughTheClockIsInDoubt`.
