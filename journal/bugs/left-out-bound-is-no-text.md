# A bound in `left_out` was garbled

**Found by** a model tester, on real processes. A channel had the prefix `оп`, and a terminal that did not hear it scanned every key.
In Python the range that was left out ended before it began, so the channel's three keys looked unlisted. Over HTTP the range also
covered three keys that the answer held. It showed in two runs of two, and not with the prefix `оо`.

**Cause.** `range_of_prefix` ends a range by adding 1 to the prefix's last byte. After BF that is not UTF-8. Python then spells the
bytes with backslashes, and JSON replaces them with U+FFFD, and either moves the bound.

**Fix.** Keys are UTF-8, so the bound is rounded up to the next valid text before it leaves the terminal.

No text comes after a prefix of U+10FFFF alone. Its range has no end, and the range after it, which can hold no key, is not named.

**Tests.** `test_a_range_that_is_left_out_holds_the_keys_of_a_cyrillic_prefix` and `test_a_range_that_is_left_out_has_no_end_after_the_last_character`.
