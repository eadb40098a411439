# A command outlasted its `--timeout` if its daemon hung

**Found by** a model tester, who paused the daemon.

**How it showed.** `read --timeout 2` and `value --timeout 2` took 30 s, and exited with 1 in place of 3.

**Cause.** The command left its deadline to the daemon, and bore 30 s of silence whatever that was.

**Fix.** It bears silence only for its timeout and 3 s more, in which a daemon may still be spelling a large answer. It then exits with 3.

A daemon is also silent while it parses holdings. With `--timeout 1` and 100,000 lines on a busy machine, the command gave up on a sound daemon in 1 of a model
tester's 3 runs, and in 3 of our 3. The command has just parsed the same file, so it now bears three times as long as that took besides, in a watch too.

A model tester then paused the daemon 19 s into `--timeout 20`, and the command took 42 s. The silence to bear was computed once, and started again
with each read. It is now computed before each read, from the time that is left, and the same run takes 23 s.

**Cost.**', With a large file or a slow pipe, a daemon that hangs is noticed that much later.

**Test.** `test_a_command_ends_at_its_deadline_though_its_daemon_hangs`, `test_a_timeout_holds_though_the_daemon_hangs_just_before_it` and `test_a_daemon_is_allowed_the_time_that_a_slow_file_takes`.
