# A split stands still while another channel fills the link

**Found by** a model tester, in 0.5.0.

**How it showed.** A split of 200 idle keys had not ended after 100 s, in two runs. It ended 11 s after the busy publisher stopped.

**Cause.** `ChannelSplit::next_work` gives no work while the link is short of room, so the copy has no least share.

**Fix.** While the link is full, the copy goes first in every fourth version, or more seldom under a cap. Batches that do not fit beside it wait for the next.
The tester's split then ended in 55 s, in one run.

**Cost.** Publishers lose up to a twentieth of a full link while a split runs.

**Test.** `ServerChannels.ASplitCopiesItsKeysThoughAnotherChannelFillsTheLink`.
