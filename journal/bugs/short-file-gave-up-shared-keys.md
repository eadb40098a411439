# A short file gave up shared keys, which another source then deleted

**Found by** a model tester, on real processes.

**How it showed.** Beside a source of prices, a master file with only its header, or a third of its rows, rolled with status 0. The next file of prices
lacked a few untraded keys, and deleted their live records.

**Cause.** Since c7e543e4 a roll gives up the keys that others list too, and `--max-delete-percent` counted only its deletes.

**Fix and cost.** The guard counts both. A source that really drops over a fifth of its keys needs the option, though it deletes none of them.

**Test.** `test_a_short_file_gives_up_no_keys_that_another_source_lists_too`.
