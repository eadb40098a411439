# Servers that stall

## The problem

A busy machine stops its processes for a few hundred milliseconds at a time. With each server stopped for 0.2 to 0.7 s, for 3% of the time, the air was taken over four times in 110 s.
A takeover costs every open read of whole records about 4 s, and the stall itself under 1 s. But a lost broadcaster must still be replaced at terminals within 0.7 s, of which the link takes 0.27.

## The options

Silence cannot tell a stall of 0.7 s from a death before it has lasted 0.7 s. So no timeout meets both aims, and a standby needs a further fact.

| Option | Verdict |
|---|---|
| A longer lease, or one that remembers a lone stall for a minute | Not built. By arithmetic every true failover in that minute takes 1.3 s. |
| Wait after stalls, unless the broadcaster's port refuses a connection | Not built. A killed process is replaced quickly, but a machine that loses power refuses nothing. |
| Read from the kernel whether the last heartbeat was acknowledged | Not built. An idle connection to a dead machine looks like one to a stalled process, and a delayed acknowledgement like a death. |
| Wait whenever the broadcaster's kernel takes a connection | Not built. A process that hangs for good would take 1.3 s on a calm feed too, and the air would stay on the one machine that stalls. |
| Wait if its kernel takes a connection, and a successor has lately stalled too | Chosen. |

The connection is a *knock*. It is made once in a silence, when half of the lease has passed, and held open, so that the end of the process shows at once. It is never made on a calm feed.
A stall is read from the gaps between heartbeats. A standby's own stall shows as a gap in every other server's, so no new measure was needed. The holder's gaps are left out, since they alone are a reason to replace it.
The wait is three times the longest stall of the last two minutes, and at most the 1 s that a broadcaster with heartbeats already got. The lease is untouched, so this cannot put two senders on the air.

The first stall that a feed ever meets may still move the air, if it is the broadcaster's. That is right: nothing then shows that the others are no better.

## Measured

These are takeovers in 110 s of the simulation, in six runs with three servers and six with five.

| Each server's stalls | Without the knock | With it |
|---|---|---|
| 0.2 to 0.7 s, for 3% of the time | 5 to 12 | 0 or 1 |
| 0.2 to 0.7 s, for a tenth | 18 to 34 | 0 or 1 |
| 20 to 300 ms, for a quarter | 0 to 9 | 0 or 1 |
| 0.1 to 0.5 s, for a quarter | 27 to 43 | 0 or 1 |

## What it costs, and what stands in the way

- A broadcaster that hangs for good, within two minutes of another server's stall, is replaced in up to 1.3 s in place of 0.6. One that is killed, loses power or is cut off is replaced as before.
- A stall of a whole machine, kernel and all, answers no knock, and is still taken for a loss of power. Nothing outside can tell the two apart.
- Stalls of over 1 s still move the air. On cores of which the host took 40 to 70%, two feeds side by side committed under three versions a second, and had 13 and 20 takeovers in about 240 s.
