# Large valuations and watches take the daemon's memory (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** Eighty files of 1 MB at once took the daemon from 19 MB to 3.5 GB, and none was refused. Beside 200 watches of 100,000
keys, a read of one cached key had no reply in 5 s.

**Cause.** Only a valuation's body counts against the limit, though it takes over 40 times that. The watches were not traced, but they are
opened before any is refused.

**Fix.** None has been tried.

**Test.** There is none yet.
