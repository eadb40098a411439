# A flood of refusals made entries that could not commit

**Found by** a model tester, with disks that sync in 30 ms.

**How it showed.** Three connections pipelined small writes faster than a slow air carried them. Broadcasters were deposed
in turn, and terminals were stale.

**Cause.** Every overdue batch was refused in one entry, each with its reason spelled out: up to 300,000 of 40 bytes.

**Fix.** An outcome may say that its receipt is that of the one before, so a refusal takes 2 bytes. An entry refuses at most
65,536 overdue batches, and its replies to repeats are held to a quarter of what the log commits in time. A cap alone would
have to be so low that, at ten versions a second, refusals would miss the 9 s after which connections are closed.

**Cost.** A flag in format 4 of log entries. The last refusals of a flood come a few versions later.

**Test.** `SequencerTest.AFloodOfRefusalsMakesAFewShortEntries`.
