# A stream ignores `interval_ms` while another channel is stale (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** With an interval of 5 s, a stream had 49 updates in 12 s.

**Cause.** The interval ends when the whole terminal is stale, and not when the watch's channels are.

**Fix.** None has been tried.

**Test.** There is none yet.
