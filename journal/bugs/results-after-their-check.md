# Results left after they had waited past their check

**Found by** a model tester, on real processes.

| How it showed | Where it waited |
|---|---|
| An attached valuation was live and complete at 15 s old. | For the feed's rules from a paused daemon, after it had read its prices |
| An attached `transact` returned during a gap of the channel that it had read. | In its function. Its last read had no keys, and so touched only the leading channel. |
| An awaited answer of 15 s said that it was 0.02 s old. | For the event loop |
| Gaps of another channel kept a large attached read from ending. | Nowhere: one count stood for the gaps of all channels. |

**Cause.** There were separate checks for a program's own terminal and for an attached one, and an answer kept nothing by which it could be checked again.

**Fix.** Each stamp has a `Basis`: its terminal, the channels that were read, their count of gaps and its birth. `lapse_of` is the one rule, and either kind of terminal tells it how
those channels stand. Valuations, attached transactions, HTTP replies and every Python call apply it after their last step, and ask again if it fails. A call that is
past its deadline gets one more try, so that a held-up event loop does not turn a sound terminal into an error.

| Option, not built | Why not |
|---|---|
| Check the order of versions again too. | A valuation that takes longer than a version would never pass beside any other reader. [Later answers wait instead.](overtaken-results.md) |
| Check again in `Watch::next` of C++. | Nothing waits there, and taking the core's lock after the order's has gone would let later versions pass. |

**What failed on the way.** A watch first dropped an update that had lapsed, and waited for the next. A model tester held the event loop for 0.6 s at a time, under a fade in every second.
The watch then said nothing at all, so its last price looked live. Every kind of watch now delivers the cause. An awaited read under those conditions got no answer in 30 s, where 0.5.0 gave 25. The loop now makes the last try itself.

**Cost.** Programs must be of their daemon's release, as before. A large result is made again if a gap falls into its making. The time of the further check was not measured.

**Tests.** test_last_check.py, `LiveValuation.IsMadeAgainIfItsPricesLapsedWhileTheFileWasRead`, `Guests.AnAnswerLapsesWithAGapWithAgeAndWithItsTerminal` and
`OneAttachment.AGapRevokesOnlyAnswersOfItsOwnChannel`.
