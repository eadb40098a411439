# How a snapshot gets its old versions

[reversible-reports.md](reversible-reports.md) supersedes the choice to air every old value.

## The problem

In 0.1.0 old versions finished almost nothing. A pin waited for a mark that came once a minute, so two steps took 34 s at the
median with every record in the cache. A function transaction chased the newest version, and on a feed whose links move it never
caught it. Our plot of the share against aborts was flat, because the bench's pins did not pause and hardly needed history.

Now a snapshot takes any version. A record comes from a page that is no later, or from a later one that is taken back: by the
terminal's ring while that shows only differences, and otherwise by old values from the air.

Figures below are from `kestrel-lab snapshots`, in simulated time, unless they name the bench. Pauses are up to half a cycle.

## What history carries

KB/s for one airing at full size, from `kestrel-lab codecs`. The default share is about 210.

| Design | `market` | `wide` | `registry` | `sealed` |
|---|---|---|---|---|
| **Every old value, by version** | 309 | 333 | 356 | 1,787 |
| The same, as differences from the new value | 284 | 276 | 357 | 1,784 |
| Only what the ring cannot undo | 272 | 212 | 356 | 1,787 |
| Marks 1 s apart, rolled forward | 272 | 297 | 323 | 1,703 |
| Marks 4 s apart | 228 | 248 | 292 | 1,508 |
| Marks 15 s apart | 201 | 246 | 294 | 1,469 |

We had guessed that most edits could be undone. Prices can, but text and times air outright, and they are most of the bytes.

Marks save a tenth to a third, and we did not build them. Rolling forward needs the ring from the mark on, and a snapshot needs
history chiefly once the ring has passed it. Differences save up to a sixth and lose nothing, but do not bring any workload within
the share, so they were measured and not built.

"Only what cannot be undone" saves most on `wide`, so we built it: 7657606. Of 600 snapshots on `wide` at scale 0.1, these aborted:

| `history_share` | Every old value (a563b5c) | Only what cannot be undone |
|---|---|---|
| 0.05 | 322 | 254 |
| 0.15 | 148 | 184 |

It is better while air is short, and worse once there is more. It cannot serve a read that opens after the ring has passed its
version, or across a gap that was not repaired, whatever the share. With every old value, enough air ends the aborts, so we kept that.

## When it airs

The first design aired each old value at once, then looped over a snapshot's whole life with the air that was left. A loop must
outrun the new versions, so that needs three and a half airings, and the share does not hold one.

- **Zones.** A step that follows at once finds every cached page still at its version. It needs history only for the other pages,
  which are under half of `registry`. So each group's pages are in two zones, and the uncached one is served first.
- **A replay.** One more airing, a third of a life later, serves every read that has opened by then. For cached pages it is the only
  airing that is needed. The loop replaces it when there is air for three and a half.
- **Skipping.** A pass with too little air runs late and then skips ahead, and the beacon says so. Some snapshots then finish and
  the others abort early, where thinning every version would fail all.

Five things went wrong on the way.

- Loops shared the air equally, so three small ones kept the large one from ever turning. They now share it by their rates.
- The first airing came at once. On a busy machine a second step opened a moment too late for it, and waited a minute for the replay.
  The bench's dependent reads on `registry` took 244 s at the median, and 52 s once that airing was held back for 3 s. The simulation
  has no such moment, and showed nothing.
- A terminal kept old pages for a snapshot until its memory ran out. But a page that misses an airing goes on gathering edits until
  its next one. On `registry` at scale 0.25, snapshots cost a terminal about 100 planned pages. Holds now end sooner and such pages
  are recoded, and it lacks at most 29, as it does without snapshots.
- Snapshots that overlap without end always leave one that wants each old page, so even `market` ran out of memory, and 34 of 200
  aborted. On `wide` it was 46. Old pages are now recoded up to the oldest snapshot before memory runs short, and none of 130 aborted on either.
- A starved sender skipped the old values that fell due while it stalled. We saw it in the bench on `registry`, where several terminals
  lacked the same versions, next to each checkpoint. A pass now catches up, and goes back over blocks that were not finished.

That did not cure `registry` on a starved machine. At a load average of 65 to 95 the bench's dependent reads took 52, 69 and 101 s at
the median in three runs, the last with all these changes, and about 200 s at worst. Declared reads took up to 66 s in them, so
terminals lacked planned pages, whose old values have no air at the default share. We think that is the cause, and did not confirm it.
One terminal on a feed of one server, at a load of 42, finished eight such reads in 27 to 30 s each.

## The share

[The weather page](measured/weather.md#the-share-of-the-air-for-old-versions) has the curve. The default of 0.05 serves steps that follow
at once, and pauses on a feed that fits the cache. By the table above it cannot serve long pauses on `registry`, which would need about 0.12.

## Function transactions

P3 lets `transact` finish at an old version only if no later answer has left the terminal, and with a watch open one always has. It
then chases, and runs the function again four times a second while it waits, so new keys are collected early. Eight changes of one
step's keys without a catch mean several changes in each wait for the air, and it gives up and names `with_snapshot`. Giving up after
two whole waits, as we first did, took three turns of a disk to say so.

## Earlier rivals

Both were measured on 0.1.0's marks, on `market` at scale 0.25, on a starved machine.

| Rival | Result |
|---|---|
| Old values beside each page, with no disk of their own (8ea88e1) | 7.5% of the bytes against 4.6%, for pins that were no quicker. Its share is not the operator's to fix, and every byte lengthens the cycle. |
| Racing each declared read against a pinned one (87cf614) | The pinned read never won, and racing took 5 to 13% more processor time. |
