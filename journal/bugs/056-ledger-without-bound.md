# The key ledger had no bound

**Found by** a model tester, on real processes.

**How it showed.** `KESTREL.LOAD OWN` of 91 million keys that were never listed gave a checkpoint that no server could
read.

**Cause.** The ledger took any key, and only a delisting removed one.

**Fix.** A claim carries its keys to the broadcaster, which grants only those that are listed once the version is
planned. The ledger is then no larger than the store. The loader claims a new key in the batch that lists it, so a
refused or abandoned load claims nothing that RESP lists later.

**On the way.** A fixed limit was considered. Stray keys would have filled it for good, since hashes cannot be named for
removal.

Asking the planner about each key took too long: the case got 1,011 of its 1,390 batches in within its 200 s, and 1,359
with the questions put together. The grant now looks at the store and the plan's listings.

**Cost.** A load that lists over 65,536 keys goes in parts. Unlisted keys that an earlier release entered stay in the
ledger.

**Test.** `test_the_ledger_takes_only_listed_keys_that_the_publisher_may_delete` and
`test_a_refused_load_claims_no_key`.
