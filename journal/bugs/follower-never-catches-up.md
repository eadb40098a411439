# Beyond the cache, a tape's follower never caught up

**Found by** two model testers. A follower that was off for 15 s got a tenth of the trades from then on, until they expired unread. A burst of 5,000 trades stalled another for up to 41 s.

**Cause.** A follower watches its next 1,000 entries. The pages after those were evicted like any others, so it moved on by one window in each turn.

**Fix.** The pages ahead of a follower are evicted last, and their channel is given room for them, up to a quarter of the cache. So are the reports that make the pages which have yet to air.

| What was tried | Outcome |
|---|---|
| A larger window | Not built. A tracked record takes over 280 bytes, and the same trade about 5 in its page. A cache of 4 MB could not have tracked one turn's trades. |
| Keeping only the pages | A burst still made the follower wait for 24.8 s. Its new pages are empty until they air, and went with the report that filled them. |
| Keeping that report too | The longest wait was 1.2 s. The follower that had been off was level again within 45 s, and lost nothing. These are single runs of the testers' scripts. |

The first form of this gave each channel of tapes its quarter, ahead of everything. A second model tester showed that four idle followers then evicted a market that fitted.
There is now one quarter for all, after keys and prices, and none while the market fits. It goes to the pages nearest to each follower, since in the order of keys a stalled one took it all.

**Cost.** While a follower is behind, a market beyond the cache has up to a quarter less of it.

**Test.** `TapeBeyondTheCache.HasTheEntriesAheadOfAFollowerInHandAfterATurn` and `MemoryShares.GiveAllFollowersAQuarterAtMostAndNothingOfAMarketThatFits`.
