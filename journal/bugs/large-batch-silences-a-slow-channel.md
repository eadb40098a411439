# One large batch makes a channel of a slow link stale

**Found by** a model tester, on real processes. Release 0.5.0 has it too.

**How it showed.** On two channels at 200 kbit/s with no loss, each batch of 35 KB made its channel say `no_signal` and then `gap`, for about 1.6 s.
Batches of 90 KB at 500 kbit/s made it stale too, and those of 400 KB at 2 Mbit/s did not.

The simulation had also seen [busy channels fall silent by turns](../tuners.md) on an overloaded link of 1.3 Mbit/s.

**Cause.** On a slow link or channel, a block of a large report has 32 rows, and takes seconds. Terminals took only its seal for news, so its rows passed for silence.

**Fix.** A new row that a seal has vouched for puts the silence off, though it ends none. The sender spreads such a block's spare seals and long sums among its rows.
The simulation's own listener counts rows by the same rule.

**Rejected.** By calculation, blocks that fit 600 ms would spend over half of 200 kbit/s on seals and sums, and the largest batch would come near its deadline.

**What is left.** The short sums must follow the rows, and are no news. Five such batches still opened 3 gaps at 100 kbit/s, and 7 on two channels at 150.
`LongBlocks.NorOnOneOfTheSlowest` is a strict expected failure.

**Tests.** `LongBlocks.OpenNoGapOnASlowLink` saw 5 to 10 gaps at each rate without the fix, and `LongBlocks.SilenceNoChannelOfAnOverloadedLink` saw one.
