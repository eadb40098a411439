# Writes that raced through several servers ended on an older value

**Found by** a model tester, on real processes.

**How it showed.** A chain is 30 writes of one field with no pause, each on a new connection that closes at once. Of 20 chains, 20 ended on an older value through two servers, and 18 through three.

**Cause.** Two servers cannot prove the order of writes that are closer than their round trip. The first to reach the broadcaster committed, and [the rule for closed connections](../closed-connections.md) refused the next.

**Fix.** It is safe to refuse either, so the servers' wall clocks now choose which (`RacingWrites`). A write gives way if a waiting one is later by those clocks and replaces all its values. No chain of 40 then ended on an older value.
A wrong clock still cannot undo an acknowledged write.

**On the way.** With one clock 0.1 s fast, a model tester saw 7 of 100 writes give way to one that was provably older. The clocks now choose only where neither order is proved
(`ClosedConnection.NorDoesOneOverruleAnOrderThatIsProved`).

**Cost.** A connection's first writes wait 10 ms at the broadcaster, and those behind them may miss a version. In such chains 578 or 579 of 600 writes are refused, where 299 and 387 were.

**What is left.** In the first two of these the servers see the same whichever write was sent first, so no rule is right for both orders.

- The writes are closer than a round trip, and than the servers' clocks agree (`ClosedConnection.SoDoThoseThatAreCloserThanTheServersClocks`).
- Through one server, the newer uses the older connection, which also closes at once, and overtakes within a tick (`ClosedConnection.NorOneOfAnOlderConnectionThatAlsoClosesAtOnce`).
- The newer reaches the broadcaster after the older has committed, or sets fewer fields. It is then refused.

**Test.** `ClosedConnection.WritesThatRaceThroughSeveralServersEndOnTheLast`.
