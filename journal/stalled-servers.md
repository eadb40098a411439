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

These are single runs of `memo` at a quarter of the size on real processes, two at a time on three cores. None broke a promise.

| Each server's stalls | Takeovers with no fault | Whole records: median, slowest |
|---|---|---|
| 0.2 to 0.7 s, for 2.9% of the time | 0 | 51.8, 52.5 s |
| The same for 2.7%, and the broadcaster killed among them | 0, and terminals had new versions 0.62 to 0.67 s after the kill | 54.9, 56.9 s |
| 20 to 300 ms, for a quarter, in two runs | 0 and 0 | [Below](#the-air-that-a-stall-loses) |

Two handovers were of the same kind, since each trusted a figure from before the trouble: [one for slow commits](bugs/handover-on-an-old-commit-time.md), and [one for going unheard](bugs/handover-on-an-old-probe.md).
The guess that a stalled link alone moves the air was wrong. In the simulation, 80 stalls of the link and 80 fades moved nothing until a monitor stalled too.

## What it costs, and what stands in the way

- A broadcaster that hangs for good, within two minutes of another server's stall, is replaced in up to 1.3 s in place of 0.6. One that is killed, loses power or is cut off is replaced as before.
- A stall of a whole machine, kernel and all, answers no knock, and is still taken for a loss of power. Nothing outside can tell the two apart.
- Stalls of over 1 s still move the air. On cores of which the host took 40 to 70%, two feeds side by side committed under three versions a second, and had 13 and 20 takeovers in about 240 s.

## The air that a stall loses

A sender that is stalled for a quarter of the time sends a quarter less, and no second may pass the rate. Whole records then took 60% longer, since everything else kept its rate and the flat disk bore the whole loss.

Reports must keep their rate, since the updates do. So must their repair, since terminals lose as many of their packets as before. The two take about 17% of the link on `memo` at a quarter of the size.
With 24% of the time lost, the disks can therefore have 59 parts in place of 83, and a wait of 47 to 49 s becomes **66 to 69 s at best.**

| Option | Verdict |
|---|---|
| Make up for a stall with a burst | Not built. A modulator's queue of 16 KB cannot take it. |
| Have the kernel send a long queue while the process is stalled | Not built. It needs a queueing discipline on the host, and what is queued could leave after the lease has ended. |
| Slow repair in proportion too | Not built. By arithmetic it gains 2 s, and whole records would be stale for a third longer after each loss. |
| Slow prices and hot records as much as the flat disk | Chosen. |

The plan takes the sender's *pace*: what the disks get, as a share of what they would with no stall. Air that files and cipher keys take looks unused in the same meter, so it is counted apart, and they slow no prices.

| `memo` at a quarter of the size, each server stalled for 20 to 300 ms at a time | Median | Slowest of 24 reads |
|---|---|---|
| With the knock alone, 23.9% of the time | 75.6 s | 78.2 s |
| With the pace too, 24.3% | 70.8 s | 72.9 s |

Each row is one run, and the two shared three cores. The cost falls on keys and prices from power-on, whose 15 s become about 21 s on such a sender, by the plan. With no stalls the pace is 1.
A wait of 65 s would need a calm one of about 44 s.

Waiting for a majority to remember each version was not what cost the air: these runs are no slower than the 73 to 76 s of 0.7.0, which did not wait. A stalled standby delays a commit, but the lease covers that.
