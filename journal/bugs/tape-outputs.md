# Faults in the ways that a tape is shown

**Found by** model testers.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore or a rebuild, `kestrel tape --csv` printed values under the wrong headings. | It kept only the width of its header. | It keeps the names. |
| A stream with `interval_ms` fell behind for good, and lost trades. | It waited the interval after each line of 1,000 entries. | A line with `more` is followed at once. |
| A `POST` to `/v1/tape` ignored an `after` in its body. | Only the URL was read. | A body is refused. |
| Slow readers of tapes took the daemon past its bound on answers. | Their lines took no lease. | They take one, as a watch's do. |
| The command hid a publisher that was silent when it started. | It printed the stamp only for an update with no entries. | It also prints it when the silent publishers or closed markets change. |

**Test.** `test_the_commands_csv_keeps_its_columns_when_a_restore_changes_the_fields` and `test_a_stream_waits_no_interval_while_more_entries_are_ready`. The testers' scripts show the last two.
