# The page's words misled

A model tester found that the welcome promised to keep every portfolio until it was closed, that a `.csv.gz` was blamed on its encoding, and
that ` USD ` was not trimmed. The welcome now says what a tab and a new tab keep, the reader names gzip, and the page and the valuer trim the
currency. `--currency GBp` also converted pence to pence, since only one side was turned into `GBX`, and both now are.

Tests: `test_a_gzip_file_is_called_one` and `test_a_daemon_takes_large_files_and_gives_long_totals`.
