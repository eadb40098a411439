# A named list of what had traded was refused

**Found by** a model tester, on real processes.

**How it showed.** Beside a master file, a roll of the traded keys lacked over a fifth of the day before's. It was refused as if it would delete them, though it would delete none.

**Cause.** `--max-delete-percent` counted [every key that a roll gives up](short-file-gave-up-shared-keys.md).

**Tried and undone.** The guard left out the keys that other sources listed first, if these were together at least four fifths as long. A model tester then sent a second vendor's
short file, and one of just a header. Both passed and gave up their keys, which the first vendor's next roll deleted. The ledger cannot tell such a file from a list of what has traded,
and a wrong delete is worse than a refusal. So the bug is open. The message now says how many keys would go at once.

**Tests.** `test_a_named_list_of_what_has_traded_may_lack_any_share_of_the_keys` is a strict expected failure. `test_a_second_source_of_the_same_keys_gives_up_none_with_a_short_file`
and `test_a_main_list_that_came_second_gives_up_no_keys_with_a_short_file` hold the guard.
