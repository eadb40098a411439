# Lost output and bad options were not reported

**Found by** a model tester, on real processes.

**How it showed.** `draft > /dev/full` exited 0, and `schema --apply` took an unreadable `utc_offset`.

**Cause.** The last flush was not checked, and remembered options were checked only for their JSON types.

**Fix.** Every command exits 1 if its standard output failed. Offsets, date formats and encodings are checked by the
code that uses them.

**Cost.** None.

**Test.** `test_draft_fails_if_its_output_is_lost` and `Draft.ChecksEveryRememberedOption`.
