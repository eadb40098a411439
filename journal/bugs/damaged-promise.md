# One flipped bit in a promise lost acknowledged writes

**Found by** a model tester, on three servers, after `replace --confirm-off` had been tried in vain. A generation's number
was used twice, and an empty log won.

**Cause.** A damaged promise was read as none, while the log beside it still counted as sound.

**Fix.** Among several servers, such a disk counts as a missing log.

**Cost.** Together with a second missing log of three, it takes `kestrel recover`. So the tester's script now stops
where two servers would have gone on.

**Test.** `test_a_damaged_promise_counts_as_a_missing_log`.
