# The flat disk bore all the air that a stalled sender lost

A model tester found it on real processes, by stalling each server for a quarter of the time.

**How it showed.** Reads of whole records took 76 s in place of 48, which is 60% longer for a quarter less air.

**The cause.** The plan knew that the sender had less air, but still gave keys, prices and hot records their declared periods.

**The fix.** Those periods stretch with the sender's pace, so every disk keeps its share. [The design](../stalled-servers.md#the-air-that-a-stall-loses) has the figures and the limit.

**Test.** `Takeovers.ASenderThatStallsSlowsEveryDiskAlikeThoughFilesSlowNoPrices`.
