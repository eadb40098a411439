# The crowd's model took a block's rows for silence

**Found by** `Crowd.AgreesWithFullTerminalsOnTheRowsOfLargeReports/0`. The fault was in the lab, and was never released.

**How it showed.** Eight counted terminals had 47 gaps, where the full ones had 25.

**Cause.** Terminals [take a vouched row for news](large-batch-silences-a-slow-channel.md), and the counting model still took only seals. So the loss of a block's first seal opened a gap
in the model whenever its spare came over 600 ms after the block before.

**Fix.** The model puts a silence off by the terminals' rule. Each of the eight now has as many gaps as its full terminal, 25 in all. The test is unchanged.
