# A seat sees when an unsold market closes (open)

**Found by** a model tester (`delivery` 8).

**How it shows.** An answer says `not_entitled` for a key, and names its publisher and the time of reopening under `closed_markets`. A seat can so work out that publisher's prefixes too.

**Cause.** The closed sessions are one list, with one digest, in the heading that every channel shares.

**What was considered, on paper only.**

| Cure | Why it was not built |
|---|---|
| The terminal leaves out keys that it may not read. | The tester's script would pass, and the air would still carry the list. |
| Each channel airs only the closures that touch it. | A terminal of 0.7.0 takes an answer's heading from one of its channels, so a seat with two would be told that a closed market is open. A long list also airs in parts, and a successor must repeat the same bytes, so the log would need a list for each channel. |

The second is the right one. It needs a new part of the log's entries, and terminals that join their channels' lists, before the servers may use it.

**Test.** `test_a_seat_does_not_see_an_unsold_market_close` is an expected failure.
