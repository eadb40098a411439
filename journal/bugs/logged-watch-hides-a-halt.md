# A watch into a file or a pipe hid a halt

**Found by** a model tester. Its lines said `Total` with nothing of a halt, and `PARTIAL` with no reason.

**Cause.** Only the screen's form had the cautions.

**Fix.** `forms::remarks_on` gives them in brief, for a watch's line, for `--csv` and for a sheet.

**Test.** `test_a_watch_into_a_file_says_what_its_total_lacks`.
