# Parts of a time were misread

**Found by** a model tester, on real processes.

**How it showed.** `15:30.5Z` was stored as 15:30:00.5. Second 61 and `+99:00` were accepted, and `%H` with `%p` dropped
PM.

**Cause.** A fraction was always taken for one of a second, and strptime's leniency was passed on.

**Fix.** A fraction needs seconds, second 60 must end a day of UTC, and an offset is under a day. With `%p`, an hour is
read on a clock of 12 or must agree with its AM or PM. A format with `%I` and no `%p`, or `%f` and no `%S`, is refused.

**Cost.** A valid ISO fraction of a minute is refused, not read.

**Test.** `Spelling.NoPartOfATimeIsMisread`.
