# A terminal waits a minute between short fades (open)

**Found by** the simulation. A model tester then showed it on real processes.

**How it showed.** After a long fade of its own, with the monitors deaf and 150 ms lost in every 830, a terminal was stale for 73 s.

**Cause.** A beacon promises a replay without saying of what, and a terminal in loss waits a minute for it.

**Fix.** None yet. A last field of the beacon was built that named the oldest version which the replay could bring, and terminals did not wait for it at an older hole. The terminal was still stale for 72 s, and the field was taken out. By reading, the next short fade makes a hole that the replay does cover, and which repair cannot mend for want of the window. Not waiting there either would let a terminal skip reports that are later acknowledged.

**Test.** `OwnFade.NorDoesAReportThatIsLostInEverySecond` is a strict expected failure.
