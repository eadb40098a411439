# A named list of what had traded was refused

**Found by** a model tester, on real processes.

**How it showed.** Beside a master file, a roll of the traded keys lacked over a fifth of the day before's. It was refused as if it would delete them, though it would delete none.

**Cause.** `--max-delete-percent` counted [every key that a roll gives up](short-file-gave-up-shared-keys.md).

**Fix.** It leaves out those that other sources listed first, if these are together at least four fifths as long. The message says how many keys would go at once.

**Cost.** A short file of such a lesser list gives up its keys, so one that the main list drops before the next whole file is deleted.
A list of traded keys that was there before its master file still needs the option.

**Tests.** `test_a_named_list_of_what_has_traded_may_lack_any_share_of_the_keys` and `test_a_main_list_that_came_second_gives_up_no_keys_with_a_short_file`.
