# The reading of descriptions and remarks was too narrow, and too wide

A model tester tried 204 new files on [the third pass](../holdings-doubts.md#the-third-pass).

| Wrong and complete | Cause | Now |
|---|---|---|
| `Investment Grade Corporate Bonds` | A class of over two words was not read. | Only a note must be short. |
| A `Corp` in the class `Bond` | It was taken for a fund. | A company is none. |
| An option on an ETF, or `ETF (short position)` | A fund's name excused everything. | Not a strike, a put, a call or a remark |
| `Senior Notes IBM Corp` | All before the legal form was the issuer. | Only words that companies do use, such as Future |
| A footnote or a total of shorts | One minus in the file excused it. | Not if its mark, a symbol or its place points at a long |
| A short that only a sentence lists, beside others with a minus | The same | A side, a number and a symbol are a holding. |
| `Some holdings are unavailable` | It was not in the list, or the text was long. | More failures are known, and a long text is read by the sentence. |
| 10,000 of a ticker that cost 9,800 | Only a symbol with digits was suspected. | Round thousands that cost as many dollars are too. |

14 of 22 ordinary footers had become doubts. Now a total that adds up excuses a note on what is left out, values excuse a note on the quantities, a
note on costs or gains is about those, and a sentence on shorts must point at rows. Levels of 1 and 2, ticks, known dates and par values are plain again.

Four of the tester's files are still wrong and complete. Two have a preferred share under its issuer's ticker at a price within 6% of the share's, and two have
2,500 of a ticker under `Bonds` with no name or price. They have the bytes of an ordinary
file: a preferred share with a ticker of its own, and a fund of bonds.

The tests are `WholeFiles.*`. `ABondUnderItsIssuersTickerIsNotValuedAsShares` is a strict expected failure for what is left.
