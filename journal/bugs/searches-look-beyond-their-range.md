# Searches examined and held what lay outside their range and their limit

**Found by** two model testers.

| How it showed | Cause |
|---|---|
| Twenty searches of 100 keys each stopped every read for 5 s, and opened gaps. | Every changed price in the channel was a candidate of each, in a tree of 48 bytes a slot. |
| A sorted read of a small prefix never ended while keys were listed elsewhere. | Each listing was a candidate, and waited for its page of keys. |
| A snapshot's search aborted when keys were deleted under another prefix. | Any closed page might have had its records. |
| A watch of ten records was refused when the market opened. | It kept the key of every match. |

**Fix.** A sieve learns from the pages of keys which pages its range has, adds those that gain a part of it, and ignores all others. A snapshot adds the pages whose ranges changed in the same version
as one of those, going backwards. At first it added every page that had changed, and did not wait for a long range to be walked, so a second tester still got aborts. Candidates take a bit each. Keys beyond the limit and a spare thirty-second of the cache go back to being bits, and are looked up again when the earlier ones run short.

Dropping such keys and sifting again was the first idea. A search whose candidates mostly fail would then have found the same ones again for ever.

**Cost.** Beyond the cache, a watch that runs through its spare keys waits for pages of keys again. A search whose first condition nearly every record meets took over 130 s in a cache of 1 MB, where it used to be refused.

**Test.** `SearchFarBeyondTheCache.OfASmallPrefixEndsThoughEveryOtherPriceKeepsChanging`, `SearchOfClosedPages.AnswersASnapshotUnderAnotherPrefix` and `Search.HoldsFewOfTheMatchesBeyondItsLimitAndFindsThemWhenTheyAreDue`.

**Still open.** That tester's script still gets 6 aborts of 6 when a page under the prefix splits just after deletes elsewhere. Probably both change ranges in one version, which was not traced.
The ring notes only each page's new range. With the old one too, the sieve could tell exactly which pages had its keys.
