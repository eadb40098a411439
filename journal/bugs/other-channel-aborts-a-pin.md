# Another channel's gap aborted a pin by time

**Found by** a model tester, in 0.5.0.

**How it showed.** A fade of 5 s covered the time, while a channel that the read did not touch came back from 30 s of darkness. All four
pins aborted with `time_missed`.

**Cause.** `Pins::committed` aborted every waiting pin at the first commit that followed a skip on any channel.

**Fix.** A pin keeps the last version that is known to be before its time, and takes the next from whichever channel brings it. It aborts once
every channel that one of its reads touches has skipped past the time, so a dark channel holds up no error either.

**Test.** `Channels.APinByTimeOutlastsAFadeInWhichAnotherComesBackFromALongGap`.
