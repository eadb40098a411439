# A version airs once a majority remember it

**Problem.** [An aired version could be taken back](bugs/aired-version-taken-back.md). It aired once two disks of three had it, and one of those could be put back to a moment that its server's memory allowed.
That page shows that no rule for seeding can cure it: the version must be in a majority's memory before it airs.

| Option | Verdict |
|---|---|
| Air a version once it is saved, as for a receipt | Not built. The standbys' time to apply it would delay the air, and the air would stop whenever a second site is missing. |
| Hold the sender back, and let the engine go on | Not built. Reports, pages, replays and beacons would each need the wait, and one that was missed would be the same bug. |
| Have the others answer once their members have applied it | Not built. A standby that is catching up follows no log, so each answer would cost a read of etcd. |
| Tell the others of the version while it commits | Not built. One that is remembered and on no disk would keep a crashed majority waiting. |
| Tell them after the commit, and count that as a version that their own disks must hold | Not built. A sound disk that lags by a millisecond would go unproved. |
| Tell them after the commit, and hold the *best* log to it | Chosen. |

The append itself waits, so nothing above the log can air the version early. A new broadcaster sends only after an append of its own, which covers all before it. If too few answer, the outcome is unknown, and the broadcaster stands down.

The others only write to their memories, so an answer takes one round trip and no disk. They remember the term too, since a deposed leader's entry may have the same version. Only a server that still votes agrees, since one that has stopped may already have reported to a seeder.
A majority of the voters is enough, as it is for a commit, so two of five still keep the air going while they refuse writes.

Sound disks lose nothing by it. A version that was told has committed, so any majority has a disk with it.

## Cost

The first build took one more round trip for each version, so three where the broadcaster was not etcd's leader. A model tester showed that terminals then went stale after every version with sites 220 ms apart.
So where `round_trip_ms` is set, the others are also asked while the version commits, and answer once they have applied it. etcd's leader has done so before the broadcaster hears of the commit.
That doubles the calls, which is why near servers do without it. The rejected option of that name thus came back, as a short cut beside the chosen one.

| Three sites, 240 ms apart, on a busy machine | A commit | Notices other than answers, in 20 s |
|---|---|---|
| 0.7.0, not at etcd's leader, two runs | 0.51 s | 2 and 4 |
| Told only after the commit, two runs | 0.77 s | 27 and 26 |
| Also asked ahead, one run at each server | 0.49 s each | 0, 0 and 1 |

A broadcaster that is etcd's leader still takes two round trips where it took one, and five servers may take two and a half. The cost on a local network, and to the highest rate between sites, was not measured.

The air now also stops if a majority's etcd members run while their servers hang.

## What is left

A version that has committed but not aired can still be dropped beside such a copy. Nobody has seen it, but the silent server that holds it says "two histories" when it returns, and its disk must be emptied.
