# Holes that every terminal shares

## The problem

A bunch of packets that is lost on the uplink is lost to every terminal. The flat disk's sums mend about 0.55 s in a window, and terminals need those for their own weather.
On `memo`, eleven bunches of 0.3 to 0.7 s took reads of whole records from 48 s to 121 s, and some never ended. `kestrel-lab bench --lose-bunches 11` makes them.

The limit is the plan's wait and the holes' own length. A read meets three or four, so that is about 2 s more.

## The design

1. Each monitor's heartbeat gives, for each bulk stream, a span of row numbers and the holes in it. They come from its decoder, so a row counts only if a signed manifest vouched
   for it or the short sums solved for it.
2. The sender keeps each row's datagram until some monitor has had it, for at most 3 s. A row that is still named 0.3 s after it first was goes again, ahead of new rows, behind a copy of its manifest.
   It goes a third time only if a monitor names it that has come to a later row.
3. A replay of reports leaves the streams and the disks alone if the monitors' lack of rows reaches back as far as the unheard report, and there is time and air for them all.
4. A bookmark does not pass a row that is missed, so a successor airs its page.

To a terminal the packets are a second line that is late, which 0.7.0 already takes. Nothing in the air's format has changed. Each channel has its own, and an encrypted
feed enciphers a repeat like any packet. A lone server goes by its own monitor. With no monitor nothing is named, and nothing goes again.

## Options

| Option | Result |
|---|---|
| A replay when all monitors lose 40% of the air | A study built it: 100 s at the median and 113 s at worst, with six takeovers in place of four. |
| Code the lost pages afresh, from the cursor's trail | It fell to reading the terminal's code. A page of a newer version turns a terminal's idea of the disk back, so it evicts what has just aired. And the hole stays in its decoder, where it takes all the long sums. |
| Name packets by their headers, as relays do | It needs no decoder, but cannot tell what the sums have mended. Every packet of a steady 1% loss would go again. By rows, 30 s of that loss cost 0.014 s of air in the simulation. |
| Let the monitors run the long sums first | They take up to 9 s, and a terminal keeps a digest for 4. |
| Send the rows again | Chosen. |

## Lasting loss

A repeat costs one credit, each new packet earns a quarter, and credit fades over 12 s. So repeats take at most a fifth of the disks' air in the long run.

That alone was wrong. A storm at distant monitors looks like loss on the uplink, and the repeats then help nobody. Now a missed row that grows too old costs a credit too, so
nothing goes again once over a quarter of the rows are lost. A bookmark waits for missed rows only while there is credit, and by at most an eighth of the time since the disks last went back.

These are a read's waits in turns, in the simulation of a market of three caches, while each monitor loses a share of the air and the terminal loses none. Each is one run.

| The monitors' loss | 0.2 | 0.3 | 0.4 | 0.5 | 0.7 |
|---|---|---|---|---|---|
| With no repeats | 0.78 | 0.91 | 1.11 | 1.23 | 2.13 |
| As built | 0.83 | 0.88 | 1.14 | 1.25 | 2.16 |

In a longer storm of 0.5, the first design took 2.0 turns, and 1.48 without its bookmark's rule, where no repeats took 1.18.

## What it gained

In that simulation, five bunches of 0.6 s:

| | Before: turns, takeovers | After | Air sent again |
|---|---|---|---|
| Three servers | 1.38, 2 | 0.86, 0 | 2.3 s |
| Monitors 270 ms away | 1.12, 2 | 0.86, 0 | 2.4 s |
| Two channels | 0.97, 1 | 0.85, 0 | 2.3 s |
| One server | 1.20, 0 | 0.85, 0 | 2.5 s |

A sender that dies 0.7 s after a hole of 1.5 s leaves a wait of 0.89 turns, and of 1.16 without the bookmark's rule.

The handovers had a cause of their own. New streams throw out a run that is sealed and numbered, and the monitors took the gap for the uplink's loss.

On real processes, with `memo` at a quarter of its size, 16 terminals and eleven bunches, 24 reads took these seconds. Each is one run on three cores of a busy machine.

| | Median | Slowest | Takeovers |
|---|---|---|---|
| Before | 60.7 | 110 | 4 |
| Rows sent again, to terminals of 0.7.0 | 51.2 | 103 | 0 |
| With the terminal's wait as first built, on an encrypted feed and with every core busy | 54.9 | 58.0 | 0 |

## The terminal's own bursts

Three reads of the second run still lost a turn. A terminal gave up on every earlier row as soon as more were missing than its sums could mend, which a hole of 0.7 s is.
The hole's rows still came, but a burst of its own that it had been mending was lost. It now leaves the long sums aside for a quarter of a window, which costs no work, and gives up only if the rows have not come by then.
At first it waited in lasting loss too, where nothing is sent again. That spoilt the forecast of a read's wait at 25% loss, so it now waits only after a fade in weather that its sums can bear.

This was measured on the flat stream alone, at a quarter of the size, with the shipped sender and 60 shipped receivers. Each lost 0.4% and a burst of 30 ms every 5 s, for 100 s with about eight holes.
The figures are the receivers that lost any page for good, and the frames that each lost on average.

| Holes | Nothing sent again | Rows sent again | With the terminal's wait too |
|---|---|---|---|
| None | | 0, 0 | |
| 0.3 to 0.7 s | 60, 878 | 7, 3.8 | 0, 0 |
| 0.7 to 1.5 s | | 60, 86 | 28, 3.5 |

A wrong guess was that the limit on an overwhelmed stream's memory did it. Lifting that as well changed nothing.

## Behind a relay

Where the monitors hear only what a lone relay has named, they name its holes like any others. Otherwise a break on the way to one relay is no monitor's loss. Its answers show the run of
packets that it lacks, so the pages of a run of 0.15 to 1 s now go to it again, after its reports. Shorter runs are left to the sums, and longer ones need a replay, which takes the disks back. Only unit tests show this, and it was not timed.

## What stands in the way

- After holes of 0.7 to 1.5 s, half of those receivers still lost a few frames from near a hole. That was not traced.
- A hole of over 2 s takes the disks back and begins new streams, as before. The gap in the packets' numbers may then still move the broadcast.
- Monitors that share one downlink cannot tell its weather from the uplink's. What their short sums leave goes again, though the terminals' long sums might have mended it.
- Loss between a relay and its terminals is named by nobody.
- After bunches the bench gives a `cycle_s` of two turns, which loosens its checks of P4. By reading, its tap solves for no row, and so misses those that the short sums mended. That was not proved, but no read of the last run above lost a turn.
