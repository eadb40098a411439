# Loads of an empty file kept a publisher looking live

**Found by** a model tester. None of 34 answers named a publisher whose source gave only a header, again and again.

**Cause.** A load always sent a last batch, which takes its turn and so counts as a write. That is meant for a file whose records have not changed.

**Fix.** A file with no records gets no batch, unless it deletes keys or finishes an abandoned load. It still exits with 0.

**Cost.** A source whose files are rightly empty must send `PING ALIVE`. An empty roll that is not refused still counts, since it writes its note in the ledger.

**Test.** `test_a_load_of_a_file_with_no_records_is_no_sign_of_life` failed without the fix.
