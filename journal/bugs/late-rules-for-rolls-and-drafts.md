# Late rules deleted a live key, misread currencies and refused whole files

**Found by** a model tester, who ran the same files on real processes before and after those rules came.

| How it showed | Cause | Fix |
|---|---|---|
| One source rolled two files, each with its `--prefix` and its underlyings. The master's roll deleted an underlying that one of them still had. | Each roll left all keys beyond its prefix that its own file lacked. | [That rule](joined-keys-never-expired.md) is undone. |
| A master's roll was refused for lacking over 20% of its keys. | It went on listing keys that waited for a prefixed roll. | That went with the same rule. |
| `draft` on `Price (EOD, USD)` took a column of other currencies, and totals were wrong and complete. | Any three capitals counted as a currency, and any `and` or `or` as a choice of them. | Only known currencies count, side by side or next to such a word. |
| `HAL,10,4200` under `Avg Cost (INR)` was valued as the American company, and complete. | A cost in a small unit was not compared with the price. | That rule is undone. |
| Row numbers that start at 2, or have a standing gap, refused every roll that dropped a key. | Every gap counted. | The file must have more gaps than the same column has in the feed. |
| `May 2027` was refused after `April 2027`. | Only short names of months showed that a source's keys are dates. | Full names do too. |
| A new `币安人生USDT` with no price was refused, and once it was listed a trailer `Median` passed. | It counted as a word. | A key with Latin capitals is no word of another script, and such words excuse only each other. |

**Considered.** The ledger says which source lists a key, and not which of its files has it. To leave keys beyond a prefix safely it would have to, which changes a stored format.
A cost that is converted at a rough rate would still pass `HAL`, at 51 dollars beside 28.

**Cost.** A roll whose row numbers have gaps that its dropped keys could fill reads that column from the feed again, with one request for each key.

**What stays.** A key beyond a prefix stays after every file has dropped it, and a cost in yen makes the total of American shares partial.
A source that changes its name and its columns, and gives `--take-over` only with a later file, keeps its expired keys: it has the bytes of
[a second source that gives the option needlessly](take-over-stripped-a-source.md). The strict expected failures are
`test_a_key_beyond_a_rolls_prefix_expires_once_both_sources_have_dropped_it`, `WholeFiles.ACostInYenOfAnAmericanShareIsNoDoubt` and
`test_a_late_take_over_settles_a_change_of_both_name_and_columns`. Row numbers with a standing gap seldom show missing rows, since the gaps then outnumber the dropped keys.

**Tests.** `test_a_key_beyond_a_rolls_prefix_stays_while_another_file_of_its_source_has_it`, `test_a_roll_without_its_prefix_deletes_the_expired_keys_beyond_it`,
`test_a_standing_gap_in_row_numbers_shows_no_missing_row`, `test_may_follows_months_whose_names_are_written_in_full`, `Draft.TakesNoOtherWordOfAHeaderForASecondCurrency`,
`WholeFiles.ACostFarAboveThePriceIsADoubtInAnyCurrency` and `OddRow.IsToldFromKeysInAnotherScript`. Each failed without its fix.

## What the next model tester found

**Fixed.** Beside a column of currencies, `draft` took that column for `Close (adjusted and in USD)` and `Price (local close, USD)`, and totals were wrong and complete.
Two lists of words had each guessed wrongly whether such a header means every price or only some. Now `draft` proposes no rules there, and says why, if the brackets hold a currency and any other word but `in`.
A bare list such as `(USD or CAD)` still takes the column. The cost is that `Price (EOD, USD)` and `Price (local or USD)` need rules written by hand beside such a column.
`Draft.ProposesNoRulesIfAHeaderNamesACurrencyAmongWordsBesideAColumnOfCurrencies` failed without the fix.

**Open.** No fix was tried for these, since there was no time left to test one. Each has a strict expected failure.

| How it shows | Cause | Test |
|---|---|---|
| A filtered file with gaps in its row numbers deletes live keys, if a larger source with the same column shares a key. | `numbering_in_feed` takes the numbers in the feed for those of this source's last file. | `test_a_roll_deletes_no_missing_row_after_a_larger_source_has_numbered_a_shared_key` |
| So it does on the day after `--trust-file` was given for as many gaps. | Those gaps pass for standing ones. Both cases were refused while every gap counted. | `test_a_roll_deletes_no_missing_row_after_a_trusted_file_with_as_many_gaps` |
| Rows numbered from 2 refuse a roll that deletes, after a plain load of that file or of additions. | The load leaves more rows in the feed under no higher numbers, which hides the standing gap. | `test_a_whole_file_numbered_from_two_rolls_after_a_plain_load` |
| A new last `贵州茅台` with no price is refused among keys such as `万科A`. | Keys with a Latin capital do not show that the source uses another script. | `OddRow.IsNoneInAnotherScriptAmongSuchKeysWithLatinCapitals` |

**One currency in two ways (open).** Since a0cd8b10, `Price (local, JPY)`, `Price (RMB, CNY)` and `Price (GBp/GBX)` are taken for several currencies. The first two get rules with no currency, and the last gets none.
A model tester found it. No fix was tried. `Draft.TakesACurrencyThatAHeaderNamesInTwoWays` is a strict expected failure.
