# Large valuations and watches take the daemon's memory

**Found by** a model tester, in 0.5.0.

**How it showed.** Eighty files of 1 MB at once took the daemon from 19 MB to 3.5 GB, and none was refused. Beside 200 watches of 100,000
keys, a read of one cached key had no reply in 5 s.

**Cause.** Only a valuation's body counts against the limit, though it takes over 40 times that. The watches were all parsed and
opened before any was refused.

**Fix.** Before it is opened, a valuation counts 800 bytes for each line and 8 for each byte, and a watch 800 for each key. One of over 1 MiB is
refused with 429 while the others have 512 MiB.

**What failed on the way.** A watch was first counted after its body had been parsed. One small read in each of two runs still took over 5 s, since dozens of parsing threads
held the allocator's locks. It is now counted before, and large bodies are parsed in turn.

**Cost.** About six valuations of the largest size, or 300 of 2,000 lines, can be open at once.

**Test.** `test_large_watches_and_valuations_are_refused_past_a_bound`.
