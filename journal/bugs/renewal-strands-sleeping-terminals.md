# A renewal of the secrets strands terminals that were off

**Found by** a reading of the project's own records. It came with [the renewals](weekly-secrets-outlast-a-seat.md). It is open.

**How it showed.** After any cut-off, a terminal that had been off for the night waited for its turn of the seats, which is up to twelve minutes among 300,000. Release 0.5.0 promised 3 s.

**Cause.** The new secrets must reach each seat under keys that no two unentitled seats hold between them. With the files that seats have, that takes a wrap for each run of numbers.

**What was tried and undone.** Only a list whose whole turn fits those 3 s was renewed, which is about 800 runs. In a longer one, another seat could then again help a cut-off one
for 7 to 14 days, where a renewal takes from 2 to 45 minutes. That leak is worse than a late start, so every list is renewed. One part of the attempt stays: the common secret
leaves out every number with no channel, wherever that takes no more wraps than about 1,500 cut-offs do.

| Option, not built | Why not |
|---|---|
| Give each seat a secret of its group in its turn, and renew by groups. | By calculation, 3 s would cover about six cut-offs among 300,000 seats. |
| A tree of such secrets | It would cover about 45, where the promise allows 1,500. |
| Shares of a polynomial, with the cut-off seats' shares on air | It might keep both promises. It is a new scheme, which needs a review on paper first. |

**A like case.** A fade that hides a key's whole notice is lengthened by the wait for that key (`Seats.GoOnAtOnceAfterAFadeThatHidAKeysNotice`). No fix was tried.

**Tests.** `SleepingSeats.OfAShortListStartInTime` passes. `SoDoThoseOfALongOne` and `SoDoThoseOfOneThatHasGrownLongSinceItWasRenewed` are the expected failures.
The first of those also holds the wait among 10,000 scattered seats to 30 s.
