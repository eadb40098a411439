# Holdings that 0.4.0 doubted

Release 0.5.0 replaced the reader of holdings, and testers found totals that were right or doubted in 0.4.0 and wrong since. So a model ran both
readers on every holdings file in the unit tests and collections of both releases, with the same market, options and aliases, and with nothing confirmed.
There were 1,970 distinct files: 1,529 from 0.4.0's tests, and 1,859 from today's. Files over 100 kB and those written inside other tests were left out.

| | Complete today | Unconfirmed, partial or refused today |
|---|---|---|
| 0.4.0 doubted or refused it | 1 | 1,047 |
| 0.4.0 called it complete | 84 | 838 |

The one is right: pending activity in Fidelity's layout, which 0.4.0 did not count. The first run had a second, and that was a bug: `2.000` shares between
commas [passed for 2](bugs/cash-that-reads-two-ways.md). The 84 have the same amounts in both. Two of them no longer take a currency from the file when the feed has none.

The model then wrote 34 new sheets, which are in `tests/holdings/homemade.txt`. None was wrong and complete. At first 28 gave their number at
first try, and 30 do now that a bare `S` beside `L`, and a date under `Sold on`, are guessed as they are meant. Ten need a choice on a line or a column.

A real iShares file was valued in a feed of 490 of its shares, under Nasdaq's names of 2020. Comparing names raised 11 questions, and 3 once spacing
was ignored and first words had to agree. One of those is another company, since Coterra has taken Contura's ticker.

Layouts that 0.5.0 confirmed for 783 of the ordinary files were then read by today's code. Of those, 741 gave the same complete total, 42 raised a doubt, and none
gave another complete total.

The comparison was run again after [the later fixes](bugs/excuses-in-later-holdings.md), without options or aliases. It took the 1,431 files that 0.4.0's unit tests value in their
small market, and today's collections: 2,259 in all, counting a file once for each set of rules. None that 0.4.0 doubted is complete today, and the 63 that both call complete have the same amounts.
