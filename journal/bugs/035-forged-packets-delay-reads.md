# Somebody who can send on the link can delay reads (partly fixed)

It comes from [the design of blocks](../blocks-and-signatures.md). Nothing forged is served.

**Cause.** A signature covers a block, and not a packet. A forged packet that came before the real one took its place, and the block
then failed its check although all its own packets came. Forged packets can also crowd pages out of a cache, or use up a relay's rate.

**Fix.** A packet that differs from the one held for its index is kept as a rival, and is tried if the block fails. A block that fails with no rival
is kept for 4 s, and tried again when one comes. It is also gathered afresh as before, since all of it may have been false.

| Option | Why not |
|---|---|
| A proof in each packet | It changes the air, and costs some of it. |
| The newest packet of an index wins | A forgery that comes second would then spoil the block. |
| Try every rival, or leave out each shard in turn | One packet could demand a pass over 370 KB, again and again. A block gets two more tries at most. |

**Cost.** A repeated packet is compared with the one held. Up to four failed blocks are kept, which go before any other block when memory is short.

**What is left.** Several forged packets can still spoil a block, and so can one whose true packet is lost. Nothing stops a sender from filling
or jamming the link, so only the network can keep strangers off it.

**Tests.** `Blocks.AForgedPacketCostsNoBlockWhoseOwnPacketsAllCome` was an expected failure, and now tries 1,000 orders. `Chain.AForgedPacketCostsNoBlockThatIsHeld`
covers blocks that wait for one signature check, and `Blocks.ForgedPacketsCostFewChecksOfALargeBlock` the bound on work.
`Blocks.SeveralForgedPacketsCostNoBlockWhoseOwnPacketsAllCome` is a strict expected failure.
