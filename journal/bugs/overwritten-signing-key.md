# A key from an old copy of the root key overwrote the good one

**Found by** a model tester, and left open by [the first fix](healthy-until-the-next-crash.md).

**How it showed.** `rotate-key` with an outdated `root.key` made a retired serial, which was copied over `signing.key`. SIGHUP refused it, but after a crash the server stayed off the air, and
asked for a key that no longer existed.

**Cause.** The refusal came after the copy, when the good key was only in memory.

**Fix.** A server that refuses such a key writes its last good one to `data/kept-signing.key`, and starts with that unless the installed one is later. The feed stays unhealthy, and the file goes
once a good key is installed.

**Cost.** Until a good key is installed, the data folder holds a secret, readable by its owner alone.

**Test.** `test_a_key_that_a_refused_one_has_overwritten_outlasts_a_crash`, which failed without the fix.

## On a server that was stopped, or had yet to catch up

**Found by** a model tester, on real servers.

**How it showed.** A server with an empty disk waited for the others. A retired key was copied over its own, and SIGHUP took it, so the good one was not kept. After a restart the server stayed off the air.

**Cause.** A key was judged by the committed serial, which is 0 without a state, and may be old until the server has caught up.

**What was tried.** Until it had caught up, a server refused any key below the one in use. A model tester then started a waiting server with a later key by mistake, put the right one back, and sent SIGHUP.
The server refused the right key and kept the mistaken one, which outlasted a restart. With two such servers the feed moved to that key and barred the third, in one run of two.

That was worse, so the rule is undone. The two cases look alike to a server with no state: it runs with one serial, and is given a lower one. Only the other servers know which is the mistake.

**Fix.** A server copies each current key but the first to `signing.key.spare`. Once it knows that its own is retired and the spare is current, it takes that,
and keeps it as above. The feed stays unhealthy until the file is mended.

**Cost.** The bundle holds the secret twice. One that is read-only gets no spare.

**Tests.** `test_a_server_that_has_yet_to_catch_up_does_not_lose_its_key_to_a_retired_one` and `test_a_key_that_is_overwritten_in_a_stop_is_not_lost`.
`test_the_right_key_replaces_a_later_one_that_a_waiting_server_was_started_with` failed with the rule that was undone.
