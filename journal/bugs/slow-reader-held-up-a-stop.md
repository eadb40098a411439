# A slow reader kept the daemon from stopping

**Found by** a model tester. It came with [the fix for slow readers](101-slow-reader-cut-off.md).

**How it showed.** One client took a 21 MB answer at 100 kB a second. 100 s after SIGTERM the daemon still ran, with its port closed and its state folder held, so nobody could read.

**Cause.** A reply was allowed any time as long as its reader made progress, even after a stop.

**Fix.** Once the server stops, progress no longer counts, so a reply has 5 s left.

**Cost.** Such a reader gets a cut answer, which its length shows.

**Test.** `HttpClient.ASlowReaderDoesNotKeepItsServerFromStopping`.
