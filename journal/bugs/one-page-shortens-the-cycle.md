# A market of one page announces too short a cycle

**Found by** a model tester, in 0.5.0.

**How it showed.** With 24 records of 4 KB on 96 kbit/s, the announced cycle swung between 5 and 28 s. The bytes alone take 8 s.

**Cause.** By reading, `TurnMeter::longest_wait` gives the present wait. With one page all its sectors start again together, so the figure
falls to nothing in each turn.

**Fix.** The cycle is at least the time that the pages' bytes need on the whole link, or the last turn if that was shorter. An answer that is older than the present wait
overlaps that last turn, so none can be older than two real cycles.

**Rejected.** The last turn alone is far too long once an overload has ended. So the figure still swings above this floor, and a takeover forgets the floor for a turn.

**Test.** `OnePage.IsNeverAnnouncedToTurnFasterThanTheLinkAllows`.
