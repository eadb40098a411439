# An idle program waits for a daemon that is long gone (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** A read from 40 to 60 s after the daemon was killed gave `no_terminal`.

**Cause.** `Attachment::link` counts its 30 s from the first call that notices the loss.

**Fix.** None has been tried.

**Test.** There is none yet.
