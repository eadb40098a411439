# A number 0 under one credential made another's 1 a hole

**Superseded by [runs](../runs.md),** which removed the cause, this fix and its tests.

**Found by** a model tester, in [the fix for sequences from zero](052-sequence-from-zero.md) before it was released.

**Cause.** A connection noted the names that it had numbered from 0, without the publisher that it was logged in as.

**Fix.** It notes both. That costs nothing.

**Test.** `test_a_zero_under_one_credential_says_nothing_of_another`.
