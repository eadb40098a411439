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

## A witness on a small channel

A terminal counts a stream's losses up to 200 rows late, so that repair has had its time, and leaves out as many after a start or a long fade. A channel of 100 records airs a few rows in a turn.
A model tester found that a new witness then gave no version for minutes. Once the counts did move, they told of turns before the skip: in simulated time a witness vouched after 7 s for a write whose page a filter still dropped.

| Option | Outcome |
|---|---|
| Take a turn with no counted bytes for one with no loss | It would vouch under a filter. Not built. |
| Count the rows sooner on a slow stream | One page that is always dropped can be under half of the bytes, and would then pass for ordinary loss. Not built. |
| Ask whether the cache holds every page | A witness's cache need not have room for them. Not built. |
| Tick off each page that comes after the skip, if its model is known | Chosen for channels whose pages take under 1 MB. The witness still waits for a turn, and then for the last of the pages. |

The tester's channel now has a version after 2 s, where it had none in 45 s. A page that is lost for good, or comes before its model, costs a small channel another turn.
Larger channels, and those with a disk of rows, still go by the losses. The megabyte is reasoned from 200 rows of 1,400 bytes in each of the two streams of pages, and not measured.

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

## Rows, sums and seals

One count for all of a channel's reports let the kinds vouch for each other. A filter that picked out the rows and their sums passed the seals and the pages, which ended the doubt, and a model tester found
writes up to 47 s late. The same held for a filter of the seals alone, and for one of the sums beside ordinary loss. So the relay now counts the seals, the rows and the sums of each channel apart.

| Option | Outcome |
|---|---|
| One sum for each lost row | Exact but for sections and classes, which enciphered air does not show a relay. At 10% loss a large report's short sums are too few, so the monitors would be kept from it, and each replay would add to the debt. Not built. |
| One later sum | It lets a few long sums vouch for a report that was dropped whole. Not built. |
| One sum for each lost row beyond the share that terminals bear, and one later sum at least | Chosen. Only a sum that was sent after the last row of its answer counts as later. The mean added wait at 5% loss is still under 10 ms. |

An outage now lasts until something that can mend it has come. Before, the time under such a filter counted as time for repair.
An answer has three bytes for each count in use, so 36 on a busy feed of one channel. Senders read only 64 bytes of one, which would have left a relay of 13 channels unheard. They now read 512.

## Keys

The feed uses a key once a monitor has heard it, which may be through another destination. The last two bytes of an enciphered packet name its key, so the sender sees each change.

| Option | Outcome |
|---|---|
| Hold every acknowledgement while a seal of keys is in doubt | Each ordinary loss would cost two more seals, which is up to 10 s on the slowest carrier. Not built. |
| Hold the key until every relay has had it | One dead relay would put off every revocation. Not built. |
| Give the monitors only the keys that all relays repeated | One dead relay would deafen them on every channel. Not built. |
| Vouch for air under a new key only once that relay's keys are out of doubt, and have flowed for a turn since they were last lost | Chosen, as `RelayedKeys`. It costs nothing while the key stays, or while the keys pass. Each carrier's keys count apart. |

A new sender cannot know what became of its predecessor's keys. It waits for its own first seal to be repeated, and for whatever a turn takes over 5 s.
A relay counts a seal of keys only once its further relays are sure of it, and holds nothing else up for that.

## Rows, sums and seals

One count for all of a channel's reports let the kinds vouch for each other. A filter that picked out the rows and their sums passed the seals and the pages, which ended the doubt, and a model tester found
writes up to 47 s late. The same held for a filter of the seals alone, and for one of the sums beside ordinary loss. So the relay now counts the seals, the rows and the sums of each channel apart.

| Option | Outcome |
|---|---|
| One sum for each lost row | Exact but for sections and classes, which enciphered air does not show a relay. At 10% loss a large report's short sums are too few, so the monitors would be kept from it, and each replay would add to the debt. Not built. |
| One later sum | It lets a few long sums vouch for a report that was dropped whole. Not built. |
| One sum for each lost row beyond the share that terminals bear, and one later sum at least | Chosen. Only a sum that was sent after the last row of its answer counts as later. The mean added wait at 5% loss is still under 10 ms. |

An outage now lasts until something that can mend it has come. Before, the time under such a filter counted as time for repair.
An answer has three bytes for each count in use, so 36 on a busy feed of one channel. Senders read only 64 bytes of one, which would have left a relay of 13 channels unheard. They now read 512.

## Keys

The feed uses a key once a monitor has heard it, which may be through another destination. The last two bytes of an enciphered packet name its key, so the sender sees each change.

| Option | Outcome |
|---|---|
| Hold every acknowledgement while a seal of keys is in doubt | Each ordinary loss would cost two more seals, which is up to 10 s on the slowest carrier. Not built. |
| Hold the key until every relay has had it | One dead relay would put off every revocation. Not built. |
| Give the monitors only the keys that all relays repeated | One dead relay would deafen them on every channel. Not built. |
| Vouch for air under a new key only once that relay's keys are out of doubt, and have flowed for a turn since they were last lost | Chosen, as `RelayedKeys`. It costs nothing while the key stays, or while the keys pass. Each carrier's keys count apart. |

A new sender cannot know what became of its predecessor's keys. It waits for its own first seal to be repeated, and for whatever a turn takes over 5 s.
A relay counts a seal of keys only once its further relays are sure of it, and holds nothing else up for that.

## An outage

`Deliveries` has a row for each destination and channel. Evidence is a stretch of versions, and the versions between a row and its next stretch were missed.
Those are counted in versions that the monitors heard, so an outage of all destinations, which a replay covers, is none. A successor starts its rows from what was delivered, so no handover hides an outage.

| Option | Outcome |
|---|---|
| Air every page after any outage | A relay's restart, or any takeover, would stop publishing for a cycle. |
| Replay the outage | Terminals give a hole up within half a second unless a replay was promised, and sound sites would wait behind it. |
| Wait for repair where it reaches, and otherwise give the reports up | Chosen. Giving up is already in the log, with its refusal and its sweep of the pages. |

## An outage before a start of all

The rows were in memory, so a start took every earlier version for delivered.

| Option | Outcome |
|---|---|
| Ask the relay what it missed | It cannot read versions in enciphered air, and the usual outage is its own death. Not built. |
| Keep the rows in a file | No disk is trusted, and a file that is a second old would cost each crash a cycle. Not built. |
| Log only what was delivered as heard | A dead relay would hold back every checkpoint and trim. Not built. |
| Have each entry say how many heard reports were undelivered | Chosen. It takes a byte for each channel, and none on a feed with one destination. |

That alone was not enough. A new lineage begins new streams, so its repair mends nothing from before, however short the outage. And the log is always a round trip behind the relays, so every start looks like a short outage.
The first sender therefore begins with the undelivered reports if there are at most 32, and any more cost a turn of the pages. An ordinary restart gives nothing up (`test_a_start_of_all_waits_for_the_pages_only_after_an_outage`).

## An outage before a start of all

The rows were in memory, so a start took every earlier version for delivered.

| Option | Outcome |
|---|---|
| Ask the relay what it missed | It cannot read versions in enciphered air, and the usual outage is its own death. Not built. |
| Keep the rows in a file | No disk is trusted, and a file that is a second old would cost each crash a cycle. Not built. |
| Log only what was delivered as heard | A dead relay would hold back every checkpoint and trim. Not built. |
| Have each entry say how many heard reports were undelivered | Chosen. It takes a byte for each channel, and none on a feed with one destination. |

That alone was not enough. A new lineage begins new streams, so its repair mends nothing from before, however short the outage. And the log is always a round trip behind the relays, so every start looks like a short outage.
The first sender therefore begins with the undelivered reports if there are at most 32, and any more cost a turn of the pages. An ordinary restart gives nothing up (`test_a_start_of_all_waits_for_the_pages_only_after_an_outage`).

## A replay that was promised too late

A terminal waits 0.5 s at a hole that repair cannot fill. The beacon promised a replay only once a report had gone unheard for 1.1 s and the backlog, so a terminal could give a report up
that was then replayed and acknowledged. In simulated time, with a cache of 640 KB at 4 Mbit/s, 5 of 8 cuts of 0.1 to 0.7 s showed that (`LateReplay.*`). None does now.

| Option | Outcome |
|---|---|
| Have terminals wait longer | It does nothing for those in the field, and slows every recovery from a terminal's own fade. Not built. |
| Promise after a shorter time | Distant monitors would keep the promise up for good. Not built. |
| Promise, with a beacon at once, when a monitor has heard a later block than the one that it lacks | Chosen. It takes the monitors' delay, a heartbeat and an entry. The simulated cuts pass without it too, so it is there for a replay that is decided seconds late, as behind large reports. |
| Promise when the sender has been held up for 0.3 s, or starts its disks again for a replay | Chosen too. Its queue then drops reports, and its monitors may be as starved as it is. In ten simulated stops no terminal gave up without this, so its gain is reasoned and not measured. |

With monitors 0.6 s away, or deaf for 1.5 s, all of those came too late where the hole soon left repair's window: a terminal gave up in 4 of 4 simulated cuts, and now in none.

| Option | Outcome |
|---|---|
| Give up every report whose promise was late, and air the pages again | No server can tell deaf monitors from a cut uplink, so every fade of theirs would stop publishing for a cycle. Not built. |
| Have the beacon say what was heard, and terminals wait for that | It does nothing for those in the field. Not built. |
| Promise once an unheard report is 0.3 s old and halfway through repair's window | Chosen. Until then a terminal waits for repair anyway. The beacon repeats it every 0.3 s, within a fifth of the air, since the cut may take the first. |

The wait now runs from the block that ended the report. It ran from the commit less the present backlog, which later reports could lengthen by 3 s.
The price falls on a feed with distant monitors and a window of under about a second. Its promise is always up, so a terminal waits up to 12 s at a hole of its own that repair cannot fill.

## Reports that outgrow the cache behind a hole

A terminal gave a hole up, promise or no, once the reports behind it took half of its cache. One that had listened for under a second gave it up after 0.5 s, while the servers still counted on repair.

| Option | Outcome |
|---|---|
| Drop the newest reports | If the replay never comes, those are the ones that the pages need. Not built. |
| Drop the oldest versions | One loss in the replay would then drop all that it had brought since. Not built. |
| Drop those that have been held longest | Chosen. The terminal also waits while a replay refills them, though the promise has ended. |
| Leave the monitors as they were | They hold 32 MB, so they counted everything once the hole was filled. A second cut in the replay would then have lost what terminals dropped. They now drop as a terminal of the planned size does. |
| Have a monitor forget both sections of a dropped report | Built first. It then started its streams again in the middle of the replay, and lost the report at the hole. |
| Let a new listener wait for repair | That once made a start take 18 s. It now waits only for a beacon that left 1.1 s after the hole, by which time a replay is promised. |

The cost is that a full cache no longer cuts short the wait for a promised replay that misses the terminal's own hole.

## What it leaves

- A relay cannot tell which section or class a sum mends. Ordinary loss is taken to be mended, as it is on the way from the relay to the terminals.
- A new terminal lacks the window for repair. If the monitors mend a hole by long sums, nothing is replayed, and [it has the write late](bugs/new-listener-has-a-write-late.md).
- Handovers and health still read `Reach`, and not the rows.
