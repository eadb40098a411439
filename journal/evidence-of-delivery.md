# Evidence names what was delivered

**The problem.** An audit by a model found writes that were acknowledged though a terminal behind a destination could not read them for 20 to 53 s.
Each kind of evidence said "up to this version", and each meant less than that:

| Evidence | What it overlooked |
|---|---|
| A witness | Every group but the first, and the versions that it had skipped. With packets of over 1,400 bytes dropped, 70 of 115 writes were late. |
| One of two relays | Its own outage. The monitors had heard those reports through the other, so nothing was replayed. |
| Any relay | The first half second of a loss, and any channel that was under 15% of the air |

## A witness

It gives the version that it has in both sections. After a skip it gives none until the pages have come.

| Option | Outcome |
|---|---|
| Tell the servers of the skip, and have them air every page | It needs a new field in heartbeats, and a rule for joining two witnesses' stretches. Not built. |
| Wait for a cycle after the skip | The filter that caused the skip also drops the pages. Not built. |
| Wait for one turn in which most pages came | Built first. A turn that began under the filter had lost 40%, and the records could not be read in 10 s. |
| Wait until the product of the turns' losses is 1% or less | Chosen. A turn that loses half or more counts for nothing. |

A witness that waits for pages still counts as hearing. Otherwise the monitors' group would be withheld, and the air handed over, just while the pages must turn.
The cost is that restarting a destination's only witness refuses writes for a turn.

## A relay's loss

A lost datagram at the start of a filter looks the same as ordinary loss, and only what follows tells them apart. So the relay counts the reports of each channel, and the keys.
After an answer that lacks one, `DoubtedAir` holds that channel until more of its reports have come than have gone missing, and a datagram as large as the missing one has come too.

| Option | Outcome |
|---|---|
| The relay names every packet, and the monitors get just those | Exact for one relay. But the monitors would blame the broadcaster for ordinary loss, and names take 107 kbit/s back at 40 Mbit/s. Not built. |
| Hold until the loss since then is under 15% | About seven packets for each that is lost, which is too long on a slow link or a quiet channel. Not built. |
| Name the last datagram of each channel | It shows a channel that is dropped whole, but not the rows of one report. Not built. |
| Hold until more of the link's bytes have come than not | Built first. On a quiet link the small packets that pass a filter soon outweigh the few large ones, and the write was acknowledged. |
| Count, and hold until the balance is positive and the size has passed | Chosen. At 5% loss the mean added wait is under 10 ms (`FilteredRelay.IsHardlyHeldUpByOrdinaryLoss`). An answer grows from 26 to 30 bytes on a feed of one channel. |

A relay that feeds further ones counts a channel only once they are out of doubt. Passing their losses on instead would add up those of all its outputs.

## An outage

`Deliveries` has a row for each destination and channel. Evidence is a stretch of versions, and the versions between a row and its next stretch were missed.
Those are counted in versions that the monitors heard, so an outage of all destinations, which a replay covers, is none. A successor starts its rows from what was delivered, so no handover hides an outage.

| Option | Outcome |
|---|---|
| Air every page after any outage | A relay's restart, or any takeover, would stop publishing for a cycle. |
| Replay the outage | Terminals give a hole up within half a second unless a replay was promised, and sound sites would wait behind it. |
| Wait for repair where it reaches, and otherwise give the reports up | Chosen. Giving up is already in the log, with its refusal and its sweep of the pages. |

## A replay that was promised too late

A terminal waits 0.5 s at a hole that repair cannot fill. The beacon promised a replay only once a report had gone unheard for 1.1 s and the backlog, so a terminal could give a report up
that was then replayed and acknowledged. In simulated time, with a cache of 640 KB at 4 Mbit/s, 5 of 8 cuts of 0.1 to 0.7 s showed that (`LateReplay.*`). None does now.

| Option | Outcome |
|---|---|
| Have terminals wait longer | It does nothing for those in the field, and slows every recovery from a terminal's own fade. Not built. |
| Promise after a shorter time | Distant monitors would keep the promise up for good. Not built. |
| Promise, with a beacon at once, when a monitor has heard a later block than the one that it lacks | Chosen. It takes the monitors' delay, a heartbeat and an entry. The simulated cuts pass without it too, so it is there for a replay that is decided seconds late, as behind large reports. |
| Promise when the sender has been held up for 0.3 s, or starts its disks again for a replay | Chosen too. Its queue then drops reports, and its monitors may be as starved as it is. In ten simulated stops no terminal gave up without this, so its gain is reasoned and not measured. |

## What it leaves

- A start of all the servers begins the rows afresh. To the terminals behind a relay that was down before it, that outage is a fade.
- A filter that picks out the rows of reports and their sums, by their flow, passes seals and pages, which end the doubt. A model tester found writes up to 47 s late. The relay would have to count the sums too.
- A filter that drops only the keys is known after eight of their packets. A key that comes into use before that can reach the monitors through another destination.
- The promise of a replay races with the terminals' half second. Monitors that are deaf, or over about 0.25 s away, can still make it late.
- Handovers and health still read `Reach`, and not the rows.
