# One read-only disk turns a passing stall into a lasting outage

**Open.** A model tester found it on real servers. No fix was tried, and it has no test.

**How it shows.** One server's file system goes read-only, and the feed goes on. Later the others lose their quorum for 12 s. They stop their members for a
seed, which fails for ever with "did not agree to a new generation". It showed in 2 of 2 runs with five servers, and 2 of 2 with three. Killing the bad
server afterwards did not help. With that server killed beforehand, writes resumed 1 s after the stall.

**Cause.** `decide_voting` stops the members because every supervisor answers, and a seed needs the promise of each. A disk that has a log and
gets `EROFS` or `EIO` cannot store one. The failed seeds then use up promises, so the others can no longer spare that server.

**What might work.** A disk that cannot store a promise could count as a missing log, as [one with a damaged promise](damaged-promise.md) does.
