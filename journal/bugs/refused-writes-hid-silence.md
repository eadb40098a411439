# A publisher whose writes were all refused looked live

**Found by** a model tester, in 3 of 3 runs.

**How it showed.** A source began to give `N/A` for a price, so each of its numbered batches got `EXECABORT` from a standby. Its prices were frozen, and no answer named it as silent.
The same held on any server for a publisher whose numbers followed a hole, as they do after a restore.

**Cause.** A write counted as a sign of life when it arrived, before anybody had judged it. The first case came with
[the forwarding of spoilt batches](retry-under-narrower-rights.md), and the second is in 0.3.0 too.

**Fix.** `PublisherWatch` learns each write's outcome, at the server that took it and at the broadcaster. After a refusal for good, a write counts only once it has committed.
A spoilt batch and a forwarded read never count.

**What was weighed.** To count only acknowledged writes would be simpler. But a publisher would then be named whenever one large batch waited for the air, or the feed said `TRYAGAIN`.

**Cost.** The first refused write still counts, on each server that it is sent to. Each batch's decision carries its publisher's name.

**Test.** `test_a_publisher_whose_writes_are_all_refused_for_good_is_named_until_one_commits`, which failed without the fix.
