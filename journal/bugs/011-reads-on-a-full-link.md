# Reads starved on a full, slow link with fades

**Found by** the tests of admission, at 4 Mbit/s.

**Cause and fix.** At 4 Mbit/s with a cache of 64 MB it no longer showed: a read of 500 records ended in 56 s with a fade of 200 ms every 3.1 s, and in 55 s with one of 50 ms
every 2 s. It did in the least cache at 1 Mbit/s, where the repair window held 0.3 s of reports. [The changes for short bursts](005-reads-in-short-bursts.md) mend that.
The read did not end in 600 s, and now ends in 7.2 s in three runs of three.

**Test.** `BadWeather.AReadEndsOnAFullLinkWithShortFades` was an expected failure.
