# A command's watch ended when its daemon restarted

**Found by** a model tester, by reading the manual against itself.

**Cause.** A command asks its folder's daemon over HTTP, and took the end of the stream for a failure.

**Fix.** Once the daemon has answered, the watch says `no_terminal` and connects again. It reads the folder's announcement anew each time, so it follows the daemon to another
port, and does not call one that the daemon has left.

**Cost.** A script no longer sees the command exit with 1. Unlike a program, the command runs no terminal of its own while it waits.

**Test.** `test_commands_report_a_daemon_that_is_stale_or_ends_and_then_do_without_it`.
