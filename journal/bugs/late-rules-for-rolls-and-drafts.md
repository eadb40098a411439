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
