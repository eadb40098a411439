# A suspended command printed old answers from its daemon

**Found by** a model tester, who suspended commands while they waited for a daemon.

**How it showed.** `read --all` printed a version of 23 s before as "8 ms old". `read` and `value`, with or without `--at`, printed answers
of 23 to 26 s with their true age, on a cycle of 5 s. All exited with 0. A command with its own terminal aborts or answers afresh.

**Cause.** The answers waited in the socket. A scan's pieces had no date, and no answer's age was compared with a limit once its wait was added.

**Fix.** Every live line of a stream has its date and the greatest age that the terminal would serve, and one function of the command reads both.
No line past that age is printed. An answer of the newest version is also dropped if it waited over a second and the command has been suspended, since the feed may have gone stale.
The command then asks again, or aborts if it has printed a part of a scan. A try that begins after the timeout takes any answer within the limit.

The watches' rule of one second would not do for a snapshot, which cannot be asked for again once the daemon has moved on.
A daemon of 0.3.0 dates nothing, so its answer is dropped if the command has been suspended. Its pieces still leave out a wait for a slow reader.

**What failed on the way.** The first fix dropped every answer that had waited a second. A model tester ran a command at nice 19 on a busy core, and it asked again and again
until its timeout: 45 to 63 s where it had taken 11 to 27. A command that is merely slow now takes any answer within the limit, with its true age.
So does one that was frozen without a signal, as in a paused container.

**Cost.** About 30 bytes and one look at the terminal's status for each live line.

**Tests.** `test_a_suspended_command_prints_no_answer_that_grew_old_meanwhile`, `test_a_pinned_answer_outlasts_a_short_suspension_and_states_its_age`
and `test_a_command_that_is_merely_slow_takes_its_first_answer_and_states_its_age`.
