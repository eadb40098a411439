# New reports stay off the air for over 10 s after a storm at the monitors (open)

**Found by** the simulation. After 9 minutes of storm at the monitors, on 400 kbit/s, the replay of thousands of empty reports keeps new ones waiting.
Nothing is acknowledged meanwhile, so no saved update is late.

**Cause.** Reports air in the order of their versions, and a sender starts from the last one that the monitors heard.

**What was tried.** While over 1,000 versions of a replay were left, each block also carried the newest small reports, in up to half of its room.
The test still failed. After 10.2 s the air held every report up to version 4,485 of 5,651, and it had caught up 3 s later. The test's own listener lacks the old reports too,
so it must wait for the whole replay, which the extra copies only slow down. The change was undone.

**It once seemed gone.** Since deaf monitors cause no handovers, the replay begins only after the storm, and the one report that the test awaited slipped out before it.
Publishers still waited 14 to 15 s. The test now awaits a report from a second later.

**What might work.** A run of empty reports could air as one frame, which needs a new format of the air.

**Test.** `LongBlackout.NewReportsAirWithinTenSecondsOfAStormAtTheMonitors` is a strict expected failure.
