# A renewal of the secrets stranded terminals that were off

**Found by** a reading of the project's own records. It came with [the renewals](weekly-secrets-outlast-a-seat.md), and was never released.

**How it showed.** After any cut-off, a terminal that had been off for the night waited for its turn of the seats, which is up to twelve minutes among 300,000. Release 0.5.0 promised 3 s.

**Cause.** The new secrets must reach each seat under keys that no two unentitled seats hold between them. With the files that seats have, that takes a wrap for each run of numbers.

**Fix.** A list is renewed only if its whole turn fits those 3 s, which is about 800 runs. A longer one changes its secrets weekly, as in 0.5.0. So that it is no easy prey, the common secret
now leaves out every number with no channel, wherever that takes no more wraps than about 1,500 cut-offs do.

| Option, not built | Why not |
|---|---|
| Give each seat a secret of its group in its turn, and renew by groups. | By calculation, 3 s would cover about six cut-offs among 300,000 seats. |
| A tree of such secrets | It would cover about 45, where the promise allows 1,500. |
| Shares of a polynomial, with the cut-off seats' shares on air | It might keep both promises. It is a new scheme, which needs a review on paper first. |

**Cost.** This undoes part of a fix for security. In a long list, a seat that pays for another channel can again help a cut-off one for 7 to 14 days, where the renewal took from 2 to 45 minutes.
So can a file with no channel, if the list has hundreds of gaps. `Seats.OfALongListCannotHelpOneThatHasLostAChannel` is the expected failure.

**What is left.** A list that grows long soon after a renewal still strands those that missed it (`SleepingSeats.SoDoThoseOfOneThatHasGrownLongSinceItWasRenewed`).
A fade that hides a key's whole notice is lengthened by the wait for that key (`Seats.GoOnAtOnceAfterAFadeThatHidAKeysNotice`). No fix was tried for either.

**Tests.** `SleepingSeats.OfALongListStartInTime` and `SoDoThoseOfTheLongestListThatIsRenewed`.
