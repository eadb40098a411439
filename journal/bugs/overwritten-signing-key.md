# A key from an old copy of the root key overwrote the good one

**Found by** a model tester, and left open by [the first fix](healthy-until-the-next-crash.md).

**How it showed.** `rotate-key` with an outdated `root.key` made a retired serial, which was copied over `signing.key`. SIGHUP refused it, but after a crash the server stayed off the air, and
asked for a key that no longer existed.

**Cause.** The refusal came after the copy, when the good key was only in memory.

**Fix.** A server that refuses such a key writes its last good one to `data/kept-signing.key`, and starts with that unless the installed one is later. The feed stays unhealthy, and the file goes
once a good key is installed.

**What is left.** A key that is overwritten with no SIGHUP before the server ends is gone. The log now names the command that makes a good one. Serials taken from the clock would mend that, but would change every serial that
operators see and give. To keep the key always would put a secret in every copy of a data folder. `test_a_key_that_is_overwritten_in_a_stop_is_not_lost` is the expected failure.

**Cost.** Until a good key is installed, the data folder holds a secret, readable by its owner alone.

**Test.** `test_a_key_that_a_refused_one_has_overwritten_outlasts_a_crash`, which failed without the fix.

## On a server that had yet to catch up

**Found by** a model tester, on real servers.

**How it showed.** A server with an empty disk waited for the others. A retired key was copied over its own, and SIGHUP took it, so the good one was not kept. After a restart the server stayed off the air.

**Cause.** A key was judged by the committed serial, which is 0 without a state, and may be old until the server has caught up.

**What was tried.** Until it had caught up, a server refused any key below the one in use. A model tester then started a waiting server with a later key by mistake, put the right one back, and sent SIGHUP.
The server refused the right key and kept the mistaken one, which outlasted a restart. With two such servers the feed moved to that key and barred the third, in one run of two.

That was worse, so the rule is undone. The two cases look alike to a server with no state: it runs with one serial, and is given a lower one. Only the other servers know which is the mistake.
To keep both keys and choose after catching up would mend both, but the key is chosen at the start, and that change was not tried.

**What is left.** This bug is open. The other servers still have the good key, which can be copied back.

**Tests.** `test_a_server_that_has_yet_to_catch_up_refuses_a_key_below_its_own` is the expected failure.
`test_the_right_key_replaces_a_later_one_that_a_waiting_server_was_started_with` failed with the rule.

## Both mended by a spare copy

The two cases that were left have one cause: a server kept the good key only once it had refused a bad one.

**Fix.** Once its key's serial is the one that is committed or on air, a server copies it to `signing.key.last`. Every lower serial is then retired for certain, so a start prefers the copy to those,
and SIGHUP refuses them even with no state. A later key that was installed by mistake is not copied, which is what the earlier rule could not tell. The copy lies beside `signing.key`, so no data folder gains a secret.
A server that took a lower key before it had caught up makes the copy when it has, and names the fault.

**Limits.** A server that cannot write to that folder warns, and has no copy. One that never learns that its key is current, because it restarts first, has none either.

**Tests.** Both expected failures are now plain tests. Each first waits for the copy.
