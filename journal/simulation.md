# What the simulations found

**The problem.** The cores can go wrong in ways that need three or four rare events at once, and a run on real
processes tries a few dozen faults in ten minutes. The cores own no socket or clock, so they can be run under a
seed: about a minute of faults in a second of one core.

Each seed leaves out about half of the kinds of bad weather, so that some runs go deep into the rest. Feeds are
small and links slow, which makes overload, splits and full caches common.

## Found in the product

No seed has produced a wrong value or a step back. Seeds change meaning with the code, so they are not listed.

| Finding | How often | Outcome |
|---|---|---|
| Under overload on a slow link, pages arrived 10 to 50 s behind the reports. Terminals kept 1.5 s of reports, so no page could be brought forward and reads never finished. | 4 in 4,500 seeds | Terminals now keep reports for as long as pages are late, up to a bound. Some cases remain: see below. |
| A terminal that started while reports were queued for over 2 s blamed its own clock for as long as the overload lasted. | 2 in 4,500 | The beacon carries the last commit's time. |
| Pinned answers were up to 7 ms older than two cycles, because measured age errs low by the least delay. | 4 in 4,500 | The limit allows for that doubt. |
| A block without the certificate overtook the one with it, so a listener that lacked the key lost a version. | 1 in 4,500 | Fixed in the sender. |
| Changing the rate refilled the token bucket, and that second passed the rate by up to 1.5%. | 10 in 800 | The bucket starts from the last poll. |
| Old versions that named a new field, heard before its beacon, made a terminal drop its whole cache. | 1 in 4,600 | They are skipped. |
| The crowd showed 0.85 gaps a second in every terminal at 1% loss, nearly all under 100 ms: a report that needed its parity was overtaken by the next. | Always | Each report now finishes before the next begins. Ten real terminals went from 1,380 gaps in 177 s to 9 in 136 s. |

The first finding is not wholly fixed. Raising the bound on kept reports from 0.5 MB to 4 MB cured one seed of
three, so it was dropped. The likely cure is to air large pages in smaller pieces, each coded when its turn comes.

## Can it fail?

Twelve bugs were planted in the cores, one at a time, with 200 seeds for each. The first round caught ten. Removing
the age limit went unseen, because every delay in the simulation also broke the sequence of reports, and the gap
logic stopped the answer first. So did removing the wait after a start, because a restarted terminal never heard
anything older than what it had returned. Both needed a line that is whole but late. With that added:

| Planted bug | Seeds that failed |
|---|---|
| Silence is no gap | 120 |
| Pages stay trusted after a skip | 87 |
| Open reads keep their values after a skip | 84 |
| A page too old to bring forward is kept | 59 |
| A sender cut from the log keeps sending | 35 |
| A window clears pages that changed | 32 |
| A pin takes old versions from before its row | 9 |
| A window from before the skip is trusted | 8 |
| No age limit | 6 |
| An older lineage is accepted | 4 |
| A suspect page survives a change | 1 |
| No wait after a start | 1 |

The last rows show why a few quick seeds are not enough. A third blind spot was found by reading: a terminal answers
contradictory data by starting afresh, which hides the bug from checks on answers. The check for that found the
dropped cache above.

## Where the checks were wrong

- The modelled servers did not hand over after a cut of under a second, as real ones do. That showed as a breach of P1.
- Pins were required to finish under any load. They may abort when old versions outgrow their share of the air,
  so they now get a second try under a light load, and such runs are counted.
- A report heard before any beacon counted as known to the terminal, which cannot yet read it.
- A new sender's first beacon has no version, and the check on age missed the longer cycle that it announced.

## The crowd

A whole terminal core takes a few seconds and 64 MB for each recording, which is too much for 300,000. Counting each
block's losses against its parity would be fast, but would test nothing that ships. The middle way runs the shipped
gathering and gap code on packets without contents, at about 50 ns a packet, and models only the cache. The model
has to follow windows: without them it would reload every page after a long fade.

The guess was that gaps would be rare enough to keep one by one. At one a second for each terminal they were not, so
they are counted by the millisecond.

## The last 10,000 seeds

Seed 1783 reported an answer given after a later report had been heard. A trace showed that only the checker's receiver had rebuilt
that report. It gave up old packets when a block completed, and the terminal does so on every tick, so on a line 4.5 s late the checker
still had packets that the terminal had dropped. Both now expire on each tick.

We also guessed that the starved seeds lacked only memory for recent reports, and raised that bound from 512 KB to 4 MB. Four of
the six that we tried still starved, so the bound was put back and the cause is not fully known.
