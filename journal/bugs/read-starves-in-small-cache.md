# A read does not end in a small cache on an overloaded feed (open)

**Found by** the seeded simulation: `kestrel-lab simulate --seed 4000346` at fc8f15f. A read is still waiting 1,015 s after the faults end.

**What is known.** The feed has 1 Mbit/s, reports air about 3 s behind their commits, and the announced cycle is 60 to 160 s. The terminal has
141,959 bytes where the feed plans for 64 MB. It holds no page, is over its limit, and abandons a gap about every 6 s.

**Attempt.** That cache is below the least that a terminal accepts, so the seed was played with 256,000 bytes. The read still did not end,
and then said that it was collecting records. So the setting does not explain it.

**Cause,** by a short story that behaves alike. Repair's window is sized for the planned cache, and a far smaller one cannot keep the reports that its
sums cover. So a loss that the planned cache would mend is a gap that is given up, and a read starts again. With a fade of 100 ms in every 10 s, a read
ended in 51 s in the planned cache and not within 202 s in the least. With only 1% of steady loss it ended in both.

**What was done.** The read says at the first such gap that it outlasted repair, and that the cache is below the plan. Ending it would take a
second, shorter window on air for terminals that the feed does not plan for. That was not built.

**Test.** `BadWeather.AReadEndsInACacheFarBelowThePlanOnAFullLink` is a strict expected failure.
