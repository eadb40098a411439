# One publisher could stall the feed, or fill a server's memory

**Found by** a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| A silent publisher with 100,000 prefixes stopped the feed for good. | Each version sorted and coded them once for each length. | Each length is tried by binary search, and given up once it has too many. |
| Ticks that the planner refused caused a takeover. | A version's budget counted only their weight. | A version uncouples about 4,096 writes at a time, and rejects at most 1,024. |
| Unread replies took 5 GB. | Each connection could always have one survey, which counted as 1.28 MB. | Each counts as its largest reply, and is refused while the buffers are full. |

**Cost.** A flood of bad writes is answered more slowly, and shortens the versions after it. `SCAN` and loads wait while the buffers are full.

**Tests.** `Silent.OneWithManyPrefixesCostsAVersionAboutWhatCopyingThemDoes`, `SequencerTest.AVersionPlansOnlySoManyBadWrites` and `Access.NoLargeReplyIsMadeWhileOthersFillTheBuffers`.
