# A roll guessed whether an unnamed load was another source's

**Found by** a model tester, on real processes.

**How it showed.** A roll that had half the keys of another source, which was loaded plainly and with no name, deleted a key that the two shared. An old key
among additions that the roll did not take up stayed for good. A key that an unnamed source added alone was taken for a correction, and deleted.

**Cause.** Such a load either listed a key for certain or not at all, by the share of its keys. Each threshold was wrong for some history.

**Fix.** An entry of the ledger with neither a name nor a roll behind it is unconfirmed. A roll that drops a key which only such entries would keep is refused, and says how to settle it.
A roll takes a series for its additions only if it has all their new keys. A correction leaves an unconfirmed entry for each other unnamed source that rolls with its columns,
which that source's next roll removes or confirms. The stored form is the same: the mark is the bit for keys that no roll has had, and a named series is known by its number, 0.

**On the way.** `--take-over` as the advice would have given a list of prices its master file's keys. So where there is such a doubt, the option settles it and takes nothing else.
Unconfirmed entries at first counted for nothing in finding a file's series, so a source with many of them was no longer recognised.

**Cost.** More refusals on a feed with unnamed loads of several kinds, each time that such a key expires. An unnamed series of an earlier build has the number 0 once in 16,384 times, and then counts as named.

**What stays.** An unnamed source that never rolls has the bytes of a correction if it has no key of its own, of prices if it has other columns and hardly any, and of additions
if a roll has them all. One source's daily routine has the same bytes, and must not be refused. `test_a_key_stays_for_an_unnamed_source_that_never_rolls_and_has_no_key_of_its_own` is a strict expected failure.

**Tests.** `test_roll_histories.py` holds random histories against a model, and `KESTREL_ROLL_SEEDS` sets how many. Also `test_a_roll_deletes_no_key_that_it_shares_with_an_unnamed_plain_source`,
`test_an_old_key_among_additions_that_a_roll_does_not_take_is_not_kept_silently` and `test_a_key_stays_for_a_source_that_added_just_that_key_without_its_name`.
