# Empty batches, repeats and refusals in turn kept a publisher looking live

**Found by** model testers, on real servers, after [the first fix](refused-writes-hid-silence.md). In each case its values were frozen, and no answer named it.

| How it showed | Cause | Fix |
|---|---|---|
| It sent only empty numbered batches, or dropped each refused batch with one, as the manual advises. | A number alone made a batch a write, but for a loader's. | Only a batch that asks for a change is one. |
| Its refused writes took the servers in turn, or came just over a deadline apart. | Each server forgot a refusal after one deadline. | A refusal is ignored only after five deadlines, and only while the publisher is not overdue. Five servers' first refusals cannot explain so long a life. |
| It kept restarting under its old name, so batch 1 was a repeat and batch 2 got `CONFLICT`. | The repeat's old receipt counted as a commit. | A receipt from before the batch came ends no refusal. |

**`TRYAGAIN` still counts.** The manual promises a name after a deadline "with no write and no `PING ALIVE`", and excepts only refusals for good. The name tells of a source that has stopped. A publisher
that is told to try again is alive, knows that nothing was saved, and has the value still. That is P1's "or publishing is refused", and the status gives the share refused and the cause. A terminal's
answer is the latest committed version, so it breaks no promise, though that publisher's values grow old for as long as the refusals last.

**What was weighed.** Never to forget a refusal would name healthy publishers at a takeover again. To forget it at any later sign of life, or at any numbered commit in the log, would let
the servers' first refusals or the empty batches renew one another.

**What is left.** The first refused write at each server counts, so the name can come up to a deadline late for each. A heartbeat does not say whether its sign was a write or a `PING ALIVE`, so the
broadcaster cannot discount it. `PublisherWatch.ARefusalAtOneServerDiscountsTheNextWriteAtAnother` is the expected failure.

**Cost.** A publisher that used empty batches as its pulse must send `PING ALIVE`.

**Tests.** `test_an_empty_batch_is_no_sign_of_life`, `test_refused_writes_that_take_the_servers_in_turn_are_no_sign_of_life` and `test_a_repeat_between_refused_writes_is_no_sign_of_life`
each failed without the fix. `PublisherWatch.OnlyTheFirstRefusedWriteAtEachServerCounts` tries other paces.

## Repeats alone

**Found by** a model tester, on real servers.

**How it showed.** A publisher only ever resent its committed batch 1, and was never named.

**Cause.** A write counts as it arrives, unless a refusal came before it, and a repeat is no refusal.

**Fix.** Once a server has seen repeats for a whole deadline with no new commit, they count as refused.

**What was weighed.** To discount the first repeat would touch every healthy publisher that resends after a takeover: its next write would count only at its commit, which may come after the deadline.

**Cost.** Such a publisher is named a deadline later than one that sends nothing, or more if it changes servers.

**Test.** `test_repeats_alone_are_no_sign_of_life` failed without the fix. `PublisherWatch.RepeatsCountForOneDeadlineAfterEachCommit` has the times.
