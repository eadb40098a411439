# Some popular keys missed the first turns of the hot disk

**Found by** a model's review of weakened tests. A hundred popular keys of a new feed took 8.1 s to read, where the hot disk turns every 3.5 s.

**Cause.** The first choice of hot records rests on a guess of their size that is half as much again as a record's share of the pages. Keys that the guess
left no room for were added only at the next choice, 2 s later, and then waited for their turn.

**Fix.** The choice is made again as soon as the first coded frame shows that there is more room.

**Cost.** The counts of changes are halved once more at the start.

**Test.** `HotRecords.AHundredAirWithinSixSecondsOfANewFeedsStart`, which was an expected failure.
