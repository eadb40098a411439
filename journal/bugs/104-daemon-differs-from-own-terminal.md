# Commands gave less through a daemon than by themselves

A model tester found three differences. A holdings file over 16 MiB met the limit for all request bodies. A total of over 60 digits met the
limit for a number in a file, as the command read the reply. Timestamps came back as text, so tables printed nanoseconds.

The two valuation paths now take bodies as large as holdings and aliases may be, within the same 256 MiB for all requests. Replies are read
with no limit on digits, and timestamps by their field's type. The page's WebSocket keeps its 16 MiB.

Tests: `test_a_daemon_takes_large_files_and_gives_long_totals` and `test_a_table_from_a_daemon_has_its_times_in_utc`.
