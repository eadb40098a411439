# Which known issues are limits, and which are bugs

The known issues of 0.6.0 mixed bugs with things that no program can do, so a reader could not tell which would ever be mended.
A model wrote a proof for eleven of them, and gave reasons why nine more lose, leak and falsify nothing. A model tester, who had written none, checked them against the tests, the manual and the code of 002a3602.
That was by reading: nothing was run for it.

A proof holds if it gives two worlds with the same input that need different outcomes, and if every case of the known issue is one of those worlds.
The other options were to move every row as proposed, which would have hidden six bugs, or to move none. No assumption was added to any of the six promises.

## The proofs

| Limit | The two worlds | Verdict |
|---|---|---|
| A file of instruments that means something else | A day on which the market moved so, or on which `TOP` was listed, gives the same bytes and must load. | It holds for all five tests. A file that is cut in its last cell lacks its line break, so that one is a bug. |
| Holdings that mean something else | Holders of Telus and of AT&T both write `T,10`. A word or a column of percentages may mean one thing in the confirmed file and another in the next. | It holds for the ticker and for two of the three misleading files. The third passes because a choice on a row reaches any portfolio with the same quantities. That stays a bug. |
| Every disk that held a write is an older copy | The servers hold what they would after a power cut at the time of the copy, which must heal. | It holds, also beside a server that is confirmed off. An old copy beside an empty disk was first judged a bug throughout. It is one only if the copy knows that just those two voted. A copy from when all three voted looks like a power cut that cost one disk, which P6 says must heal. Real servers lost the write in that case, and asked in the other. |
| Plain writes that are resent, delayed or race | A resent price has the bytes of one that moved back. Two unanswered writes arrive alike in either order of sending. | It holds. Arrivals carry the kernel's stamps, so the servers add no disorder of their own. To refuse both would leave a still older value. |
| Silent loss beyond the last listener | The servers hear the same whether or not the last hop delivers. | It holds. A filter before a relay is not beyond that relay, and stays a bug. |
| Terminals that ignore the servers | The servers' inputs are those of a sound start. | It holds without a witness. [The earlier proofs](impossible-promises.md) have the detail. |
| A late link and an equally wrong clock | The same bytes arrive at the same readings as on a punctual link. | It holds. |
| Rights that were withdrawn after the last backup, with every disk lost | The restore has the same inputs whether or not that happened. | It holds for rights and credentials. Old certificates need not be trusted at all, and the list of seats could tell of a split, so those keep their rows. |
| A live publisher that stops updating one key | A quiet instrument gives the same writes. | It holds. The time of the last write could be shown, but would not tell the two apart. |
| A local user who takes a stopped daemon's port | A browser gets the same bytes, since the page comes from that port too. | It holds for a new client of plain HTTP. A page that is already open came from the true daemon, yet reconnects each second and sends its holdings unchecked. That stays a bug: the page could hold a public key of the daemon's, and demand a signature first. |
| A disk, `root.key` or a seat that gives keys away | A copy has all that its original needs to start unattended. | It holds. A backup need not start unattended, and keeps its row. |

## Those that were said to do no harm

| Known issue | Verdict |
|---|---|
| Another program's overlapping call returns a later version. | It holds. The daemon orders answers as it lets them go, and no one program sees its versions go back. |
| A busy channel holds others 5 s behind. | It holds. That is within the 10 s of P1, and the age is true. |
| A terminal that slept through a renewal waits twelve minutes. | It holds. That terminal missed packets, and says that it is stale. |
| The filter of deleted keys marks a few new ones. | It does not hold. A read of a live key shows a `dropped_on` that is false, and the share grows without bound. An exact set on disk, or forgetting the oldest keys, would end it. It stays a bug. |
| Seats' numbers and channels air in clear, and status ports have no login. | It holds for those. The same row had the range of a load's keys, which gives a seat 8 bytes of two keys that it has not paid for. That stays a bug: each channel could air its own range. |
| Floods and forged packets delay reads. | It holds. |
| A load in parts mixes old and new records. | It holds. Each answer is one committed version, and carries the warning. |
| `recover`, `survive`, `unwatched` and `optional` can lose updates. | It holds. `create` sets neither list. |
| The other rows under "Stops" and "The rest" | Most only wait, abort or refuse, but none is impossible to mend, so all stay known issues. Three do harm: the dropped witnesses, the overlooked servers, and the new key under an old serial. |

## The tests that show the limits

Each is an expected failure.

| Limit | Tests |
|---|---|
| A file of instruments that means something else | `ResavedFiles.AnotherDaysPricesInANearCurrencyAreRefused`, `ResavedFiles.ASlipAmongPricesInOrderIsRefused`, `Twins.AlsoIfTheirNumbersKeepNoOrder`, `FilesEnd.NorDoesOneUnderANewKey`, `Draft.NorOneUnderAnUnknownLabel` |
| Holdings that mean something else | `Names.ABareTickerOfAnotherMarketIsNotValued`, `WholeFiles.NoTrickyOnePassesUnderTheLayoutOfAnOrdinaryOne` |
| A short that was closed and bought long | `Portfolios.AShortWithNoMarkIsNotKeptForALongOfTheSameQuantity` |
| [Two splits on one day](supplied-signs.md#what-is-left) | `Profits.ASecondSplitOfOneDayIsNoticed` |
| Plain writes that race | `ClosedConnection.SoDoThoseThatAreCloserThanTheServersClocks`, `ClosedConnection.NorOneOfAnOlderConnectionThatAlsoClosesAtOnce` |
| Silent loss beyond the last listener | `test_no_write_is_acknowledged_that_is_lost_beyond_the_last_relay` |
| A busy channel holds others behind | `Channels.NorDoesThatOfOneWhichAnotherReadTouches` |
| Two programs' overlapping calls | `test_an_awaited_answer_is_no_older_than_another_programs` |
| Seats' numbers air in clear | `Seats.AreNotNamedToADishWithNoFile` |
| A terminal that slept through a renewal | `SleepingSeats.SoDoThoseOfALongOne`, `SleepingSeats.SoDoThoseOfOneThatHasGrownLongSinceItWasRenewed` |
| Floods and forged packets | `Seals.AreMendedThoughTwoSumsAreForged`, `Relay.KeepsItsRateForTheFeedWhileAStrangerFloodsIt` |
