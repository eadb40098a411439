# Somebody who can send on the link can delay reads

**Open.** It comes from [the design of blocks](../blocks-and-signatures.md). Nothing was tried for 0.4.0. Nothing forged is served.

**Cause.** A signature covers a block, and not a packet. A forged packet that comes before the real one takes its place, and the block
then fails its check although all its own packets came. Forged packets can also crowd pages out of a cache, or use up a relay's rate.

**What can be mended.** A proof in each packet would end the first part, at a cost in air. Nothing stops a sender from filling
or jamming the link, so only the network can keep strangers off it.

**Test.** `Blocks.AForgedPacketCostsNoBlockWhoseOwnPacketsAllCome` is a strict expected failure. `AForgedPacketCostsAtMostOneBlock` bounds the harm.
