# A stream of refused batches starved a Python publisher's good ones

**Found by** a model tester, on real processes.

**How it showed.** A publisher with `--may-list false` sent 2,000 ticks a second, a tenth of them for a key that was not
listed. After 30 s the price on air of a listed key was 29.4 s old, in an answer of age 0.01 s that named no silent
publisher. With no such ticks it was current. With a hundredth, it was current at 40 Mbit/s and 24.4 s old at 2 Mbit/s.

**Cause.** A refusal leaves a hole, so `Publisher._converse` reads the error of every later batch, and sends them all
again. Only errors of queued commands are noted on the way, and the broadcaster judges no batch behind a hole. So each
of its refusals takes a round of its own. With 4,096 batches unanswered there were about four rounds a second, so the
backlog keeps itself going.

**On the way.** Sending only 32 batches behind a refusal left the two prices 18.2 and 20.7 s old, since each refusal still took a round. That was taken out.

**Fix.** A batch behind a hole is told of a key that its publisher may not list, so one round finds all of those. The two prices were then 1.5 and 1.8 s old, in one run each on a busy machine.

It is also told of a record that would be too long, with the texts that it leaves alone. The publisher believes that unless a batch before it changes one of those, clears a field of the key or deletes it.

**Cost.** The broadcaster looks up the keys of such batches, and reads up to 200,000 of their records' values in a version.

**Test.** `test_refused_ticks_do_not_hold_up_the_others_one_by_one` and `test_nor_do_those_that_are_refused_for_their_records_length`.
