# Names, sites and ancestors on the air

## The problem

One number of 53 bits had three jobs, and could not do them all.

| Job | Where it failed |
|---|---|
| Order sites | [An abandoned lone server](bugs/027-two-sites.md) or [cluster](bugs/abandoned-site-took-feed.md) passed its successor. |
| Name a history | [Two starts from one disk](bugs/031-same-lineage-twice.md) could get one number. |
| Say that a cache is still good | It could not, so [every restart of all cost a reload](bugs/reload-after-a-restart-of-all.md). |

## Options

All were compared on paper. Only the chosen ones were built.

| To order sites | Verdict |
|---|---|
| Give each restore a slot of numbers | 30 years of generations at one a second take 10^9 numbers. That leaves 7 million slots, which is 14 years of minutes. |
| A restore jumps above all that its backup's site can reach | Two restores of one backup, the usual case, are still seconds apart. The numbers also run hours ahead of the clock. |
| More than 53 bits | JavaScript would read two generations as one. |
| Keep the number through restarts, and air a branch beside it | Two histories would share a lineage and a version in answers, and terminals of 0.3.0 would mix them. |
| Air the site's origin beside the number, and demand that neither goes down | Chosen. Answers are still ordered by the number alone. |

| Where the name goes | Verdict |
|---|---|
| In the beacon | A terminal that was paused could take a report of the other history before a beacon. |
| In the signed message | It costs no air, and terminals of 0.3.0 could verify nothing. |
| After each block's payload | Chosen. Release 0.3.0 takes it for padding. It costs 24 bytes a block, with the origin and the reach. |

| What a terminal keeps | Verdict |
|---|---|
| The pages from before the branch, as suspects | A busy page has changed since it was cached, so no window would clear it. Prices would still be reloaded. |
| Everything, if its last report is inherited | A page, a sum or a beacon's schema may be ahead of the reports. |
| Everything, if the highest reach that it has heard is inherited | Chosen. One number bounds all that any frame can say, whatever kinds there are. |

## Why a kept cache is never of another history

1. All that a terminal holds came in signed blocks of one name, or was vouched for by them, and is of no later version than their reach.
2. The seeder writes the ancestor from the log that it really goes on from.
3. That log may end in an entry that had not committed when the disk was copied. If another took its place, that was in a later
   epoch, since one epoch never offers two entries for a version. So the terminal also compares epochs. The new lineage's epochs
   are then above all that it has heard, so the ids of the report streams are not reused either.
4. Between the first block of a new lineage and its first beacon nothing is taken or served, and a cache is saved under its old name.

The servers in turn keep the watermark and the reports across a generation, as 0.3.0 did, since terminals now wait for them.

## The lone server

It now starts as a cluster does, and no longer rewrites its checkpoint. One case keeps the old way: if its last stamp is ahead
of its clock, it begins a new log so that feed time starts afresh, as the manual has always said. That log takes a generation's
number and stays in its site. At first it became a site of its own, [which was a mistake](bugs/old-disk-after-a-flat-battery.md).

## The cost

- 24 bytes in each block, and about 18 in a beacon for each of up to three ancestors.
- A lone server's disk from before a restore is now an abandoned site. Nothing tells the two apart.
- A terminal that has heard one of two histories with one number is stale under the other, until the servers next restart or are recovered.
- Caches that 0.3.0 saved are discarded, since they have no name and no reach.

## What failed on the way

- The bench's own reader of seals took the new flag for a longer chain. The audit then measured no cycle, and called P4 broken.
- Keeping room for a name in every block, named or not, shifted the losses that the terminal's unit tests draw, and three of them failed:
  `HopelessLoss` at 60%, `HotRecords.AHundredAirWithinSixSecondsOfANewFeedsStart` and `BusySnapshots` at 256,000 bytes. They held by their draws.
  Their rig [now airs a name too](bugs/rig-without-a-name.md).

## What is left

- A terminal of 0.3.0 knows only the number.
- A terminal that never heard the successor follows an abandoned site. If that site's number has passed the successor's too, the
  successor refuses to publish once it hears it, until its servers are restarted.
- Checkpoints have [their lineage's name](bugs/two-histories-with-one-number.md) only from 0.6.0 on.
