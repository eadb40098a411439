# A load failed for good with "split it"

**Found by** a model tester. 20,000 new keys among records of 6 KB failed in every run, and so did new keys in a schema of
250 fields at `--air-percent 100`.

**Cause.** Parts were sized by a guess that leaves out moved records and the schema's width, and a refused part ended the
load.

**Fix.** The loader goes back to the refused part and halves its parts from there on. They take a new publisher name. With
the old one, a later part that a server still held could commit behind the new, shorter one, and the records between would be
skipped. The load's turns let only one of the two parts at that place commit. That race was reasoned through and has no test.

**Cost.** A few refused batches, and smaller parts for the rest of that load.

**Test.** `test_a_part_that_is_too_large_is_split`.
