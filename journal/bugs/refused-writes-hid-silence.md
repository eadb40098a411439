# A publisher whose writes were all refused looked live

**Found by** a model tester, in 3 of 3 runs.

**How it showed.** A source began to give `N/A` for a price, so each of its numbered batches got `EXECABORT` from a standby. Its prices were frozen, and no answer named it as silent.
The same held on any server for a publisher whose numbers followed a hole, as they do after a restore.

**Cause.** A write counted as a sign of life when it arrived, before anybody had judged it. The first case came with
[the forwarding of spoilt batches](retry-under-narrower-rights.md), and the second is in 0.3.0 too.

**Fix.** `PublisherWatch` learns each write's outcome, at the server that took it and at the broadcaster. After a refusal for good, a write counts only once it has committed.
A spoilt batch and a forwarded read never count.

**What was weighed.** To count only acknowledged writes would be simpler. But a publisher would then be named whenever one large batch waited for the air, or the feed said `TRYAGAIN`.

**What failed on the way.** Another model tester found that a source whose every roll was refused still looked live, since a loader spends a number before it judges its file. Such a batch
no longer counts. And a standby kept a refusal for ever, so at a takeover a healthy publisher with a deadline of 300 ms was named for 0.1 s. A refusal is now forgotten after one deadline.

**Cost.** A publisher that gets `TRYAGAIN` for ever, or sends empty batches, still counts as alive. The first refused write still counts, on each server that it is sent to. Each batch's decision carries its publisher's name.

**Tests.** `test_a_publisher_whose_writes_are_all_refused_for_good_is_named_until_one_commits`, `test_a_load_is_a_sign_of_life_though_it_changes_nothing_but_not_if_it_is_refused`
and `PublisherWatch.ARefusalOfLongAgoDiscountsNoWrite`. Each failed without its fix.

**Later,** [empty batches stopped counting, and the forgetting of a refusal was narrowed](signs-of-life-that-wrote-nothing.md).
