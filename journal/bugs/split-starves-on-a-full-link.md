# A split stands still while another channel fills the link (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** A split of 200 idle keys had not ended after 100 s, in two runs. It ended 11 s after the busy publisher stopped.

**Cause.** `ChannelSplit::next_work` gives no work while the link is short of room, so the copy has no least share.

**Fix.** None has been tried.

**Test.** There is none yet.
