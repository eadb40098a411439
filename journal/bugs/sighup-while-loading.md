# SIGHUP in a server's first milliseconds ends it

**Found by** a model tester, who sent it 5 ms after the start.

**Cause.** The server blocks its signals first thing, but the system loads its libraries before that.

**Not fixed,** since no program can handle a signal before it runs. The server has opened nothing by then, and the
packaged service starts it again after a second, with the new settings.

**No expected failure.** The moment lies between the system's `exec` and the program's first instruction. A test would hit it only by
chance, or by tracing the process, and would then show the system's default for the signal, which no change to the program can alter.
