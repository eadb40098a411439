# A pinned valuation was given after its snapshot had ended

A model tester stopped `value --at` for 70 s while it waited for names. It then gave a live total that was 74 s old, in a cycle of 28 s.

When the read of names failed for any reason, the earlier numbers were returned with no last check. Now a read of no keys from the same
snapshot comes last. It throws if the snapshot has ended or the terminal is not live, and gives the age. A valuation whose
names came too late then aborted, [which was mended in turn](pinned-total-lost-for-names.md).

Test: `test_a_pinned_valuation_is_not_given_once_its_terminal_is_stale`. It covers the stale terminal. The expiry has no test of its own.
