# A bond was valued a hundredfold in a feed that the README's commands had made

**Found by** a model tester. Under `--multiplier 1`, a bond worth 9,850 got a complete total of 985,000, and options worth 1,000 got 10.

**Cause.** The operator's one number was believed for every record, though it is easily copied from the README unread.

**Fix.** `create`, and a `load` that lists new keys, stop where that number would serve for records that look like bonds or contracts. The looks are a
coupon with a date, a CUSIP of debt, an option's symbol and a few more. They only ask, and `--overrule multiplier` answers. A load does not ask about a kind of which its
file has a record that the feed already holds, so a nightly file is asked about once and nothing new is stored. Asking each trader instead was
passed over, since only the operator can mend the feed.

**What remains.** A bond that looks like a share, a key that a publisher lists, and the records that a feed already had are not asked about.

**Tests.** `FlatMultiplier.*` and `test_flat_multiplier.py`.
