# A read does not end in a small cache on an overloaded feed (open)

**Found by** the seeded simulation: `kestrel-lab simulate --seed 4000346` at fc8f15f. A read is still waiting 1,015 s after the faults end.

**What is known.** The feed has 1 Mbit/s, reports air about 3 s behind their commits, and the announced cycle is 60 to 160 s. The terminal has
141,959 bytes where the feed plans for 64 MB. It holds no page, is over its limit, and abandons a gap about every 6 s.

**Attempt.** That cache is below the least that a terminal accepts, so the seed was played with 256,000 bytes. The read still did not end,
and then said that it was collecting records. So the setting does not explain it. The cause was not traced.

**Test.** None yet. The seed takes about a minute and shifts whenever the air changes, and no shorter story has been found.
