# All the servers' clocks are wrong alike

**It cannot be mended without a right clock.** It comes from [the design of feed time](../feed-time.md).

**How it shows.** [The promises](../../docs/promises.md#when-the-servers-clocks-are-wrong) list what is lost. The worst case
is a feed that is ahead while the link is late, where an answer is older than it says.

**Why.** Servers whose clocks are all ahead by some time see just what right servers would see that much later. A terminal
that starts on a link late by the same time gets the same bytes, at the same readings of its own clock, as on a punctual link
from right servers. It must answer in the second case, so it answers in the first. Only a round trip or another source of
time tells them apart.

**What to do.** Run NTP on the servers. The expected failure `LateLink.GivesNoOldAnswerThoughTheServersClocksAreAheadByAsMuch` shows the worst case, though no program could pass it.
