# A roll guessed whether an unnamed load was another source's

**Found by** a model tester, on real processes.

**How it showed.** A roll that had half the keys of another source, which was loaded plainly and with no name, deleted a key that the two shared. An old key
among additions that the roll did not take up stayed for good. A key that an unnamed source added alone was taken for a correction, and deleted.

**Cause.** Such a load either listed a key for certain or not at all, by the share of its keys. Each threshold was wrong for some history.

**Tried and undone.** In bca22de3 an entry of the ledger with neither a name nor a roll behind it was unconfirmed. A roll that dropped a key which only such entries would keep
was refused, and advised `--take-over` or a load of the other source. A model tester found that worse than the guesses:

| What went wrong | The test that now holds it |
|---|---|
| Unnamed prices were refused beside a master file, and the advice deleted the master's keys. | `test_unnamed_prices_may_lack_keys_before_their_master_has_rolled_again` |
| The advice settled every series in doubt, and deleted another source's keys. | `test_a_key_among_a_sources_own_prices_expires_and_another_sources_stays` |
| Daily routines of prices, additions and corrections were refused night after night. | `test_a_key_expires_each_day_beside_plain_prices_with_keys_of_their_own`, and the two after it |
| A take-over that named a source only settled a doubt, so expired keys stayed. | `test_a_take_over_names_a_source_whose_additions_came_with_and_without_the_name` |

**Fixed in part.** A load that adds a key, and has the columns of a series that lists its other keys, now lists those too. It is no file of prices, and it is a correction
only if a roll takes up half of the keys that it added. Nothing is refused for it. It joins no key that has over four series, so a day of such loads cannot fill a key's eight.

**Cost.** A correction that also has a key which no roll takes up, such as one that has just expired, keeps the corrected keys from expiring. Rolls say that others list them.
Deleting the added key and the expired ones ends that.

**Why the rest is open.** In each row the feed gets the same commands with the same bytes, and the two meanings need opposite results. The master lists `A` to `Z`, and no load has a name.

| The commands | If the load is the master's | If it is a second source's |
|---|---|---|
| Load `A`. Roll without `A`. | It was a correction, so `A` must go. | `A` must stay. |
| Load `A` and a new `IX` in other columns. Roll without `A`. | They were its prices, so `A` must go. | `A` must stay. |
| Load the new `N1` to `N3`. Roll with `N1` and `N2`, and then without `N1`. | They were its additions, so `N1` must go. | `N1` must stay. |

The first meaning is a daily routine in each row, and a refusal stops it every night. `--source` on every load parts them.

**Tests.** `test_corrections_that_came_with_an_addition_keep_no_key_once_a_roll_has_that` holds the routine, and two cases of `test_a_roll_deletes_no_key_that_it_shares_with_an_unnamed_plain_source` pass.
These are strict expected failures: its other two cases, `test_an_old_key_among_additions_that_a_roll_does_not_take_is_not_kept_silently`,
`test_a_key_stays_for_a_source_that_added_just_that_key_without_its_name` and `test_a_key_stays_for_an_unnamed_source_that_never_rolls_and_has_no_key_of_its_own`.
So is one history of mixed sources in `test_roll_histories.py`, which holds random histories against a model. `KESTREL_ROLL_SEEDS` sets how many.
