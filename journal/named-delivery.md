# A relay names what it has repeated

**The problem.** A write was acknowledged that a lossless terminal behind a relay could not read for 15 to 25 s. That had happened in four releases running, and
[each fix](evidence-of-delivery.md) had added a threshold. A model tester found six more ways in 0.7.0. All had one cause: delivery was inferred from differences of
counters, shares of loss and counts of versions.

## The design

| Step | What makes up for a loss | How far it reaches |
|---|---|---|
| 1 | The same packet again, to that relay alone | 1 s, which is how long a terminal keeps rows for a missing seal |
| 2 | A replay of the reports, to everybody | Until the monitors are 6 s ahead |
| 3 | The pages, after the reports have been given up | Any outage |

An answer has the relay's start, a serial, and the last 500 ms of what it repeated, as ranges of the packets' own headers. Those are facts, so an answer that is
late, doubled or about another sender's air can add nothing false. A seal, a row or a seal of keys is owed until it is named. No sum is credited.
A hub names a packet once every further relay has, and sends nothing again itself, so loss anywhere on the way is the broadcaster's to mend.

While a destination is behind, the broadcaster goes by that destination's version in place of the monitors'. The beacons then promise a replay, the disks go back over
the pages that it missed, and a sweep does not end without it. All three already existed for the monitors, and are simulated.

With a lone relay the monitors get exactly the seals, rows and sums that it has named. So they decode what its terminals can.

## Options

Only the last was built. The others fell to reading the terminal's code.

| Option | Why not |
|---|---|
| Count the bytes of sums that follow an outage | Sums belong to a section and a class, which their headers do not show. A terminal that has just started cannot use them. |
| Give the monitors only what every relay has named | It needs no record for each destination. But it cannot work where terminals hear the monitors' group, and one dead relay would leave the monitors deaf for good. |
| Decode each relay's packets in a monitor of its own | It costs a hash of all the reports for each relay, on the sending thread. A monitor is also more patient than a terminal. |
| Send packets again for the whole outage | A terminal drops a block's digests after 4 s, and ignores a seal that it has had. A replay has fresh seals. |
| Send nothing new to a relay that is behind | Its terminals would see no hole. But one whose answers alone are lost would get no air. |
| Packets again, then a replay, then pages | Chosen. |

A replay is no news to the monitors, so the first draft of the design would have handed the air over after 440 ms of it. The sender is not blamed until it has reached
a report that they lack. A packet that is sent again can be over 256 places late, which the monitors' tally took for a new flow and then for heavy loss.

## What is left of the thresholds

A share of loss can still make a relay fail, since pages must get through too, but it vouches for nothing. Gone are the weights of sums and seals, the sizes that pass a filter,
the memory of fades, the reach and speed of repair in versions, and the 32 reports that a start would send again.

At first the answers of the start before the latest were ignored. Seed 1195 of the property test brought one from a still earlier start, which made the present one the ignored one for good.
Starts now have no order.

A pause of the sender first counted as a loss at every destination, so each slow commit caused a replay. The queue now says when it has dropped a report.

## What it costs

On a sound link a write waits less than before. A version counts as soon as nothing is owed, where it had to wait for a later answer. Each figure is the median and the 90th percentile in ms of 150
batches of five records, from three servers on loopback at 4 Mbit/s. The two programs ran alternately on three cores of a busy machine.

| Relays | 0.7.0 | Now |
|---|---|---|
| One | 25 and 36, 25 and 36, 20 and 30 | 19 and 30, 23 and 34, 18 and 28 |
| Two | 49 and 115, 45 and 127, 40 and 125 | 33 and 50, 30 and 46, 26 and 37 |

- An answer takes about 60 bytes for each channel, and more under loss, up to 1,400.
- Packets that are sent again take up to half of the link from every destination, though none go to a relay that is failing for its loss.
- A replay for one destination holds up the others' reports for as long as it airs. Writes are refused after 1.2 s of an outage, so there is seldom much more to replay.
- An outage of over about 5 s now always waits for the pages. Repair's window could reach a little further, when its count was right.
- A relay with `--channels` stops every channel while it is silent, unless the settings declare its channels.

## What it leaves

A terminal that cannot use repair waits only 500 ms at a hole, and the replay is promised after 1.1 s. A packet that is sent again can arrive in between.
Pages are not owed. One that is lost on the way to a relay during a sweep is left to its sums, unless reports were lost for long enough to need a replay.
A relay could vouch for another sender's packet with the same tag, channel, flow and number, if both passed it within half a second.
