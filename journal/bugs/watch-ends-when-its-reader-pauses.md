# A watch through a daemon ended when its reader paused

A model tester paused the reader of a watch whose lines were over 64 KiB. The command blocked in its write and stopped reading, so the daemon hung up
after 5 s, and the command said that the daemon was not answering. While blocked, it also ignored SIGTERM.

Now a command that was itself held up connects again, and it writes to a pipe in pieces that cannot block.

Test: `test_a_watch_outlasts_a_reader_that_pauses_on_a_long_line`.
