# Weekly secrets reach beyond a seat's time

**Found by** a model tester, in 0.5.0.

**How it showed.** A cut-off seat's file and one that never had a channel together opened 351 of 351 packets. A new seat's file
opened a recording from before its grant.

**Cause.** A channel's key comes from its weekly secret and a common secret. A cut-off changed only the common one, which goes to
every number that is not barred. A grant gave the whole week's secret, and changed nothing.

**Fix.** A grant hashes the weekly secrets and the channels' keys a step on, and the new seat gets only that step. A loss still changes
the common secret in 20 s, and also begins a renewal: fresh weeks, which air to entitled seats alone for three turns or more before they are used.

**Review.** A second model read the design on paper first. Its main finding was that a key with a short notice at each grant would strand
terminals in any fade of 5 s. So a step now needs no notice, and seats find it from the packet. It also asked that no cut-off wait for a
renewal, and that only signed frames cause long hashing.

**What failed on the way.** The key that follows a grant held the next cut-off up by 7 s. It now gives way. A model tester found that
packages' secrets, drawn anew at each step, sent waiting seats back a turn, so they are hashed on too. The same tester had a second cut-off bring in a renewal that
no monitor had heard. Such a cut-off now gets a key of the present week.

**What is left.** Pooled files last until the renewal has aired, which is two minutes for 10,000 scattered seats and by calculation 45 for 300,000.
`Seats.OfALongListCannotHelpOneThatHasJustLostAChannel` is the expected failure.

**Cost.** In a long list, a terminal that was off for a whole renewal [starts late](renewal-strands-sleeping-terminals.md). Terminals of 0.5.0 cannot step, and are stale after a grant until the next key and their turn.

**Tests.** `test_a_seat_with_no_channel_cannot_help_one_that_is_cut_off`, `test_a_new_seat_cannot_read_an_earlier_recording`,
`Seats.ReadNothingFromBeforeTheirGrant`, `Seats.ThatLackAChannelCannotHelpOneThatHasLostIt`, `Seats.OfALargeListAreRenewedWithNoGapUnderLoss` and `Seats.NorCanNumbersWithNoChannelIfTheListIsInRuns`.
