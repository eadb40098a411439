# A market of one page announces too short a cycle (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** With 24 records of 4 KB on 96 kbit/s, the announced cycle swung between 5 and 28 s. The bytes alone take 8 s.

**Cause.** By reading, `TurnMeter::longest_wait` gives the present wait. With one page all its sectors start again together, so the figure
falls to nothing in each turn.

**Fix.** None has been tried.

**Test.** There is none yet.
