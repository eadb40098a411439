# A file with no key of the feed ends its loader's silence

**Found by** a model tester, on real processes.

**Promise.** A total whose prices a silent publisher may have left frozen is partial (docs/publishers.md).

**How it showed.** A provider's file of closing prices is read through a source that only updates. Its loader has a deadline, and was silent. The next file spelled
every key anew, as `AAPL.O` for `AAPL`. The load passed over all its rows and ended with status 0, and the old price then gave a complete total.
Release 0.5.0 does the same. A file with no rows left the total partial.

**Cause.** `plan_load` sets `confirms_values` if the file has any key and nothing is to be written, whether or not the feed has one of those keys.

**Fix.** Only a file with a record that is unchanged confirms anything. That costs nothing.

**Test.** `test_a_file_with_no_key_of_the_feed_ends_no_silence`.
