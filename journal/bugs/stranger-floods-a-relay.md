# Anybody who reaches a relay's port can use up its rate (open)

**Found by** a model, by reading.

**Cause.** A relay holds no key, so it repeats any packet with a good checksum, in the order of arrival.

**What was considered.** None was built.

| Option | Why not |
|---|---|
| Check signatures | Only seals are signed, and a stranger can repeat true ones. |
| Keep to the sender that it is repeating | A stranger who begins during a takeover would lock the servers out. |
| An equal share for each sender | The feed needs the whole rate, and addresses can be forged. |
| A list of senders | That is the firewall that the manual already asks for. |

A fix needs a secret that the relay shares with the servers, and so a new format between them.

**Test.** `Relay.KeepsItsRateForTheFeedWhileAStrangerFloodsIt` is a strict expected failure.
