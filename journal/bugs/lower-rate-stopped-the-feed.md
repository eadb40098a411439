# Lowering the rate while a large report was unheard stopped the feed

**Found by** two model testers, separately. A batch of 3.6 MB committed at 40 Mbit/s, and SIGHUP lowered the rate to
2 Mbit/s before it had aired. The servers handed over to each other for all of the 90 s watched.

**Cause.** A report's time on air was fixed at its commit. Each sender was judged unheard before it could finish, and its
successor began again at the first byte.

**Fix.** When the rate changes, every unheard report is timed by the new one.

**On the way.** The test first demanded the report within 60 s and with no handover, and failed with the fix. In it the
monitors miss a part of the first airing, and a hole is given three times the report's air before it is replayed. So the
feed is back after 70 s and one handover, and the test demands 2 minutes. Without the fix it is not back by then.

**Cost.** None. The report still takes as long as the new rate needs, and writes are refused meanwhile.

**Test.** `OperatorChanges.ALargeReportStillAirsIfTheRateIsLoweredBeforeItIsHeard`.
