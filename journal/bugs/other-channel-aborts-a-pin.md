# Another channel's gap aborts a pin by time (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** A fade of 5 s covered the time, while a channel that the read did not touch came back from 30 s of darkness. All four
pins aborted with `time_missed`.

**Cause.** `Pins::committed` aborts every waiting pin at the first commit that follows a skip on any channel. It does not wait for one that
is still being repaired.

**Fix.** None has been tried.

**Test.** There is none yet.
