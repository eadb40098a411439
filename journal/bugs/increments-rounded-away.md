# HINCRBYFLOAT acknowledged increments that it rounded away

**Found by** a model tester. A hundred increments of 0.004 to a field that rounds to two places summed to 0.00.

**Cause.** Each increment was rounded as a value of the field before it was added.

**Fix.** An increment is refused unless rounding leaves its first 15 digits alone, which are all that a binary float keeps. So `0.1 + 0.2` still passes. Keeping the remainder would have needed a hidden field in every record.

**Test.** `test_a_field_that_rounds_takes_no_increment_that_it_would_lose`.
