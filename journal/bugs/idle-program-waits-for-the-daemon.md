# An idle program waits for a daemon that is long gone

**Found by** a model tester, in 0.5.0.

**How it showed.** A read from 40 to 60 s after the daemon was killed gave `no_terminal`.

**Cause.** `Attachment::link` counts its 30 s from the first call that notices the loss.

**Fix.** It counts from the daemon's last sign of life, which is in shared memory.

**Test.** `test_an_idle_program_stands_in_at_once_for_a_daemon_that_is_long_gone`.
