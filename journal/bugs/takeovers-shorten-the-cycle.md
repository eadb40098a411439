# Takeovers in a row shortened the announced cycle (open in part)

**Found by** a model tester, on real processes. No value was wrong, but a short cycle ends snapshots early.

**Cause.** Since [the mending of a cycle that was too long](cycle-after-a-lagging-bookmark.md), each successor counted no wait for the sector that had waited longest, whether or not the last sender had come near it.
So every takeover took another sixteenth away.

**Fix.** The sender knows which pages leave next, and its bookmark counts no wait for those. Takeovers at one place now leave out the same pages. The bookmark's format is unchanged.

These are the least cycles announced afterwards on a feed with one of 27 s, each from one run.

| Fault | Before that mending | With it | Now |
|---|---|---|---|
| Five handovers | 28 s | 21 s | 26 s |
| All air is cut for 6 s | 24 s | 19 s | 23 s |
| All air is cut for 20 s | 19 s | 16 s | 18 s |

**Cost.** A bookmark leaves out the waits of a sixteenth of the disk and four pages, which can be one sector more than before that mending.

**What is left.** Pages that leave while no monitor hears count as aired, so a cut still shortens the cycle, for up to 10 s in these runs. Terminals may have heard those pages, and to count their old waits could make the cycle too long, which P4 forbids.

**Tests.** `Disks.TakeoversInARowShortenTheCycleNoMoreThanOneDoes` failed without the fix. `Disks.PagesThatLeaveInAnOutageDoNotShortenTheCycle` is a strict expected failure.
