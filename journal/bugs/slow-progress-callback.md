# A slow `on_progress` kept an attached call far past its deadline

**Found by** a model tester, on real processes. Release 0.5.0 has it too.

**How it showed.** With a callback of 1 s and a timeout of 3 s, a read in a fade ended after 31 s, and then named a fade that was long over.

**Cause.** The host reports ten times a second, and the program passed every report on before it came to the result.

**Fix.** After a slow callback, the program skips the reports that piled up, but for the last.

**Cost.** Such a program is not told of every change of the cause, as with a terminal of its own.

**Test.** `Daemon.AProgramThatIsSlowOverEachReportOfProgressIsNotToldOfThoseThatPiledUp`, which got 22 reports without the fix.
