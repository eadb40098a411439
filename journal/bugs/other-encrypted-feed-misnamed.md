# Another feed's encrypted air is called `not_entitled` (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** A terminal of a clear feed heard only an encrypted one, and told its user to get a `seat.key`.

**Cause.** `SeatWatch::open` takes any enciphered packet for its own feed's.

**Fix.** None has been tried.

**Test.** There is none yet.
