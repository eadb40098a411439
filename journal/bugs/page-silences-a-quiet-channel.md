# One page could silence a quiet channel of a slow link

**Found by** `LongBlocks.OpenNoGapOnASlowLink`, which had 2 gaps on two channels at 200 kbit/s.

**Cause.** Beside another channel's large batch, a quiet one got about 6 kB/s. Its seal's spare and one packet that was owed to its pages then went before its next block,
and its news came 700 to 750 ms apart.

**Fix.** A sender that has had no news for 300 ms sends its next block before what it owes to the pages. They get that air afterwards.

**What failed on the way.** At 400 ms one of the two gaps stayed.

**What is left.** A smaller share of a link can still fall silent, as [a long block's sums do](large-batch-silences-a-slow-channel.md).

**Test.** That test, unchanged.
