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

**Why it is open.** Each history that the refusal mended has the bytes of one of those routines, so no threshold parts them. `--source` on every load does.

**Tests.** These are strict expected failures: `test_a_roll_deletes_no_key_that_it_shares_with_an_unnamed_plain_source`, `test_an_old_key_among_additions_that_a_roll_does_not_take_is_not_kept_silently`,
`test_a_key_stays_for_a_source_that_added_just_that_key_without_its_name` and `test_a_key_stays_for_an_unnamed_source_that_never_rolls_and_has_no_key_of_its_own`.
So is one history of mixed sources in `test_roll_histories.py`, which holds random histories against a model. `KESTREL_ROLL_SEEDS` sets how many.
