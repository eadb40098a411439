# A file that hides its meaning still gives a wrong total or a wrong load

**Found by** model testers. These are open.

| How it shows | What was tried | Strict expected failure |
|---|---|---|
| At a desk that has confirmed all the ordinary holdings files, 15 misleading ones are wrong and complete. | There were 53. Questions now catch dates of vesting, bonds by their class, a name that ends in `SOLD`, two days of one holding, counts of positions or pages, stray lots, rows below the total, unfilled orders, missing trades and a debt without its minus. In six of the rest the owner freed the only column that differs, and in eight the owner confirmed the same words or figures with the other meaning. Each of the rest has a note in tests/holdings, and any other fails a test. Asking about any two rows that differ only in their dates stopped an ordinary share plan, so all of a symbol's rows must be alike. | `WholeFiles.NoTrickyOnePassesUnderTheLayoutOfAnOrdinaryOne` |
| Another security under the feed's ticker passes if no name or figure differs. | [Names are now always compared](assumed-and-never-asked.md). A bare line has the very bytes of a line for the feed's security, and to doubt it is to doubt every standard file. | The same |

The same holds for [some files of instruments](values-that-a-load-cannot-see.md).
