# A result that was worked on could leave after one of a later version

**Found by** a model tester, by reading the manual against the promises.

**How it showed.** An attached `transact` returned its snapshot's version though another program had had a later one meanwhile. A valuation or a Python answer could likewise be
overtaken by a call that overlapped it. On one event loop, that made a single thread see versions go back.

**Cause.** The order was kept when values left the core, and these results are made afterwards.

| Result | Fix |
|---|---|
| An attached `transact` | It ends by asking its host whether a later version has left. If so it runs again, and the host holds later versions back meanwhile, for at most 1 s and half of the time. It watches the keys that it had to wait for. |
| A valuation or a Python answer | It holds a place in `Departures` while it is made, and the same `Terminal`'s later answers wait. One that is overtaken all the same is made again. |
| An awaited answer | The event loop checks the order. After two failures it takes a [small answer](awaited-work-runs-on-the-loop.md) by itself, which also ends a read whose every answer met a gap on the way. |

**Not built.** Checking the order only at the end would starve any result that takes longer than a version. Reserving the terminal for each would have valuations run one at a time.

**What no program can mend.** The daemon orders HTTP answers as it lets them go, and those of one connection arrive in that order. Take an earlier reply that has been sent on one connection, and a later one that is
ready for another. The daemon sees the same whether the first client has read its reply, or is paused just before it does. In the first case it must send the later reply, and in the second it must not. Sending
none would let any client stop all others. The same holds for a thread or an attached program that is paused as its call returns. A call that begins after another has returned is never behind it.

**Cost.** Beside a large valuation in the same program, a read can wait for as long as that takes. An attached function of over a second now fails with `contended` beside another program's reads, as it does in a program's
own terminal. One that is stuck in its second run holds the others up for a second.

**Tests.** `Guests.ATransactionIsNoOlderThanAnotherProgramsAnswer` and the two after it, `TwoResults.*`, `test_an_awaited_answer_is_no_older_than_one_that_overtook_it` and the two after it.
