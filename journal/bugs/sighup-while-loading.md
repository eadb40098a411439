# SIGHUP in a server's first milliseconds ends it

**Found by** a model tester, who sent it 5 ms after the start.

**Cause.** The server blocks its signals first thing, but the system loads its libraries before that.

**Not fixed in the program,** which cannot handle a signal before it runs. The server has opened nothing by then.

**The packaged service** starts it through `env --block-signal=HUP`, so the signal waits. That launcher has a far shorter moment of its own, but a reload
must first start a shell in the same sandbox. If it did win that race, the service would start again after a second, with the new settings. The unit was not run under systemd.

**Test.** `test_a_server_survives_a_sighup_while_it_is_being_loaded` passes with the service's command, and is a strict expected failure without it. It holds the loader up with a pipe in place of a library.
