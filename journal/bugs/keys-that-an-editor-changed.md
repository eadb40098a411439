# Keys that a spreadsheet or an editor had changed were listed as new ones

**Found by** model testers, on real processes. Each load had status 0.

| The file had | What happened | Now |
|---|---|---|
| A commented-out row, `#AAPL,...` | It was listed under that key. | It is refused if the feed lists the key without the mark, or if at most five rows, and under half, have the mark. |
| `#N/A`, `#REF!`, `nan`, `NULL`, `<NA>`, `\N`, `0`, a space, `'GE` or `GE*` in place of `GE` | A roll deleted `GE`. | A roll that drops keys is refused. |
| `700` for `00700`, or padded or small letters, or `'AAPL`, in a plain load | The keys were listed a second time, and the real records went stale. | It is refused if three or more new keys, and four in five of them, are such forms of keys in the ledger. |
| A last row such as `Median,,171.25,600000` or `合计,,,20000000` | It was listed. | A new key with a word, below keys that have none, is one sign of a trailer. The gap is the other. |

**Cause.** Only a roll held new keys against those that it would delete, and only for case, spaces and zeros. A trailer's label had to be a known word.

**On the way.** At first a word was one that began the key. Then `Busy,,429,` below keys such as `BAK US Equity` got the trailer's advice in place of the message's.

**Cost.** The first real key that starts with `#` needs `--keep-line`, or `--all-rows` where the feed has many of them without the mark. A new last record such as `Nifty,,171.25`
below codes needs `--keep-line` once, and so does `ZZ.wi` with no price. A new source's codes such as `1301`, beside another's `01301`, need `--trust-file` once:
its file has the bytes of prices that lost their zeros.

**What stays.** A commented-out row passes in a file that also has a listed key with the mark, and so do six or more whose keys the feed lacks. One or two respelled keys in a plain load
are still listed. A key with a remark, such as `GE (1)`, is another key, since `NIFTY (APR)` may follow `NIFTY (MAR)` on any day.
The marks of a missing value are a list, and `TRUE` and `NA` are not on it, since they are tickers.
`test_a_roll_deletes_no_record_whose_key_became_one_that_may_be_real` and `test_one_or_two_respelled_keys_make_no_second_records` are strict expected failures.

**Tests.** `OddRow.ThatIsCommentedOutMakesNoRecord`, `IsNoneWhoseSourceHasKeysThatStartLikeAComment` and `ThatIsATrailerUnderAnUnknownWordMakesNoRecord`;
`test_a_failed_lookup_or_a_footnote_in_place_of_a_key_stops_a_roll` and `test_keys_that_a_spreadsheet_has_respelled_make_no_second_records`.
