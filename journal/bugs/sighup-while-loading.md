# SIGHUP in a server's first milliseconds ends it

**Found by** a model tester, who sent it 5 ms after the start.

**Cause.** The server blocks its signals first thing, but the system loads its libraries before that.

**Not fixed,** since no program can handle a signal before it runs. The server has opened nothing by then, and the
packaged service starts it again after a second, with the new settings.

A small launcher that blocks the signal first would shorten the moment, but has the same one of its own.

**Test.** `test_a_server_survives_a_sighup_while_it_is_being_loaded` is a strict expected failure. It holds the loader up with a pipe in place of a library.
