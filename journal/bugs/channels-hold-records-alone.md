# Watches and `keep` waited for the air across channels

**Found by** a model tester, in 0.5.0, beyond the cache. Each channel decided by itself what to hold.

| How it showed | Cause | Fix |
|---|---|---|
| A watch waited 16 s after a split had moved its keys. | Nothing tracked them in the new channel. | Every key that is held in one channel is also tracked in that to which it is moving. That covers reserves, waiting reads and standing snapshots. |
| A watch on a prefix waited 13 s after ten removals near its channel's end. | Its reserve ended with its run. | The earlier runs' keys count towards a later run's limit and reserve. So an unpinned scan no longer waits for records past its limit either. |
| Reads of a channel under `keep` took 7 to 8 s. | The channels' shares ignored kept pages. | Kept pages, and then those that are read again and again, come straight after the prices of all channels. |
| A standing snapshot's later steps in another channel took as long. | Each channel named a trail by the first part that it saw. | `TrailUses` names it by the whole first query, for all channels. The tries of `with_snapshot` use the same names. |

No value is copied from one channel to another, so a split adds no new way to a wrong answer. Whatever no read has asked for now goes in every channel before any refuses a read.
A reserve that lacked a page of keys also fills once that page has come, where it waited for the next listing or removal.

**Cost.** During a split the moving records are held twice, within two thirds of the cache. Those past that, and those of a watch that opens in the split's last turn, still wait for the air.
The other channels have less room beside a kept one.

**Tests.** Those of `ChannelsBeyondTheCache`. All failed before but `NoWatchIsRefusedForTheCopiesThatASplitNeeds`, which guards the cost.
