# Beyond the cache, a tape's follower never caught up

**Found by** two model testers. A follower that was off for 15 s got a tenth of the trades from then on, until they expired unread. A burst of 5,000 trades stalled another for up to 41 s.

**Cause.** A follower watches its next 1,000 entries. The pages after those were evicted like any others, so it moved on by one window in each turn.

**Fix.** The pages ahead of a follower are evicted last, and their channel is given room for them, up to a quarter of the cache. So are the reports that make the pages which have yet to air.

| What was tried | Outcome |
|---|---|
| A larger window | Not built. A tracked record takes over 280 bytes, and the same trade about 5 in its page. A cache of 4 MB could not have tracked one turn's trades. |
| Keeping only the pages | A burst still made the follower wait for 24.8 s. Its new pages are empty until they air, and went with the report that filled them. |
| Keeping that report too | The longest wait was 1.2 s. The follower that had been off was level again within 45 s, and lost nothing. These are single runs of the testers' scripts. |

**Cost.** While a follower is behind, other channels have up to a quarter less of the cache.

**Test.** `TapeBeyondTheCache.HasTheEntriesAheadOfAFollowerInHandAfterATurn`.
