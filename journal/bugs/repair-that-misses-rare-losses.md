# Repair misses two rare kinds of loss (open)

**Found by** model reviewers of 0.5.0, from its tests.

| How it shows | Cause | Strict expected failure |
|---|---|---|
| A block of reports that lacks a seal stays lost, though its sum came. | The sum of a block three later came before this one's other seals. A receiver keeps equations for only twice a block's length behind the newest sum. | `Seals.AreMendedThoughALaterBlocksSumComesBetweenTheirOwnAndThem` |
| Rows that are lost just before a fast stream runs dry stay lost. | Sums are spaced by rows, so the ones that would cover the last rows never air. | `Bulk.MendsRowsThatAreLostJustBeforeItRunsDry` |

The first is then left to the repair of reports, and the second to the pages' next turn. Each test also shows that the same loss is mended without its trigger.

**No fix was tried.**
