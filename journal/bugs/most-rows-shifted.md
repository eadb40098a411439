# Prices were stored as 1.00 when most rows were shifted

**Found by** a model tester, on real processes.

**How it showed.** Two thirds of the rows had an unquoted `1,010.50` and an empty last cell. The roll stored their close as 1.00.

**Cause.** The commonest width was taken for the right one.

**Fix.** All records must have one width, unless nothing can have shifted. If all are wider than the header, a half such as `010.50` refuses the file, and so do
[values that are a thousandth of the feed's](../roll-doubts.md).

**Cost.** A file in which only some records end with a spare separator may need `--trust-file`.

**Test.** `test_no_share_of_split_numbers_is_stored`.
