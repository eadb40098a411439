# A terminal that was woken late lost whole turns

**Found by** a model's study of the tail of reads, after runs on a host that withheld processor time.

**How it showed.** With each terminal stopped for 20 to 300 ms at a time, for a quarter of the time, 500 whole records of `memo` took over 100 s in place of 48, and many reads never ended. The terminals used 3% of a core, and the kernel dropped nothing.

**Cause.** Two rules took lateness for overload. A terminal whose wake-ups were 15 ms late on average skipped the long sums, so ordinary bursts stayed unmended. One that was stopped in the middle of a drain dropped all the pages that it had yet to take, if it had seen a page among the reports.

**Fix.** Both rules are gone. Pages wait in a backlog, and [work is shed](../shedding.md) only while the terminal works on that backlog and does not gain on the air.

**Tests.** `LateTerminal.KeepsItsPages`, `LostTurn.NotForABurstWhileTheTerminalIsShortOfTime` and `PageBacklog.StallsShedNothingWhileThereIsTimeBetweenThem`.
