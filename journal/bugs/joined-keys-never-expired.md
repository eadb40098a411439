# Keys that a prefixed roll or a correction had joined never expired

**Found by** a model tester, on real processes. Both came with the fixes for [unlisted keys](keys-that-a-roll-did-not-list.md) and [unnamed loads](unnamed-loads-guessed.md).

| How it showed | Cause | Fix |
|---|---|---|
| A file rolled with `--prefix FO:` also had underlyings under `EQ:`. One stayed after both sources had dropped it. | The roll joined keys beyond its prefix, and dropped only those within it. | It is open. The roll left such keys once its file lacked them, which [deleted live records](late-rules-for-rolls-and-drafts.md) and was undone. |
| A plain load had three corrections and a new key. The next roll had that key and `--take-over`, and kept a corrected key that had expired. | A take-over dropped no key for additions. | It does for those in the columns of the series that it follows. |

**Considered.** Letting the prefixed roll delete the key would break the promise of `--prefix`. Letting it leave all of its series' keys would strip a source that has a file for each prefix.

**What stays.** A key beyond a roll's prefix looks like one of another file of that source, and stays.
So does a corrected key that expires before a roll has the new key that came with it, since that load has the bytes of a second source. Keeping the master listed meanwhile was
considered: beside a real second source its dropped keys would pile up until its rolls were refused. `test_a_key_beyond_a_rolls_prefix_expires_once_both_sources_have_dropped_it`,
`test_a_key_that_a_roll_added_beyond_its_prefix_expires` and
`test_a_corrected_key_expires_before_a_roll_has_the_addition_that_came_with_it` are strict expected failures.

**Tests.** `test_a_source_with_a_file_for_each_prefix_gives_up_no_key_of_its_other_file` and
`test_a_take_over_that_has_a_days_addition_deletes_a_key_that_was_corrected_with_it`.
