# The cycle that the beacon announces

A terminal judges P4 by the announced cycle. After a 60 s loss of quorum that went from 13.5 to 67 s, and a 70 s old answer was
served. No checker saw it: the simulation and the audit took the announced cycle, and the bench counted the outage as part of a turn.

Three things made it too long. Waits included outages, and were allowed to triple the plan. The same waits doubled the plan itself.
And it fell by only half a second each second, so that snapshots would not abort.

## What the real cycle is when it changes

An item's turn runs from one airing to the next, less the time off the air. The real cycle at a moment is the longest turn then under
way. An answer may be as old as two of the longest real cycles in its life. So a snapshot from a slow spell must abort when the disks
speed up: it is then more than two cycles old.

## Options

| Option | Why not |
|---|---|
| Announce the plan | A replay of reports leaves the disks a twentieth of the air for a few seconds. The plan then says twenty turns, and the turn grows by those seconds. |
| The lesser of the plan and the longest wait | A replay follows an outage, so both are too long at once. |
| Run the whole schedule on a clock that stops when nothing is heard | With deaf monitors no page would fall due, though terminals may still hear. |
| **The oldest item's wait, in the time that the feed was heard, and an eighth more** | Chosen. |

That wait is part of a turn under way, so it cannot overstate the real cycle, whatever the schedule. Whatever is in doubt counts as
an outage, which can only end a snapshot early.

The worst ratio of announced to real before the change, in simulated time, from the `AnnouncedCycle` tests. All are now within 1.25.

| Fault | Before |
|---|---|
| No quorum for 60 s | 5.1 |
| Ten pauses of 4 s | 3.7 |
| Nobody hears the link for 20 s | 2.3 |
| Two outages, then a sender that has just started | 6.2 |
| The rate rises from 1.5 to 4 Mbit/s, with no outage | 3.5 |

The price is a snapshot's life. A terminal allows for a quarter's error, and so gives it about 1.8 real cycles in place of 2.1.

## What the simulation then found

Once it judged every beacon by the real cycle, about 120 of 1,000 seeds announced too much, and one served an answer that was too old.
Each cause was an estimate that stood in for a measurement.

| Cause | Now |
|---|---|
| A new sender guessed its first turn from the plan and the last period. | The bookmark carries how long each sixteenth of a disk has waited. |
| A new feed announced its plan, which was up to twice the turn that followed. | It announces only what it has measured. No answer is older than the feed. |
| A disk with no groups counted its idle time when a field was added. | Its waits start afresh. |
| Pages that were taken back as unheard counted as never aired. | A page counts once it is given out. |
| When a disk grew or shrank, a sector was passed late or not at all. | A sector stays timed by the same page until that has aired. |

That left 51 of 10,004 seeds, and the simulation forgave them one page's share of the cycle. Taking that share off the announced
cycle would have cured them, but a snapshot would then not live for one turn. So the allowance went, groups that air by record came
to be judged too ([checkers-restored](checkers-restored.md)), and each seed that then failed was traced.

| Cause | Seed, and announced against real | Now |
|---|---|---|
| The clock moves only when a report is heard. Pages that left in between were charged all of that step, and a replay's backlog let an 11 s silence pass for one step. | 55918: 15.3 s, 6.0 s | A wait begins at the latest that the clock may turn out to read. A step that has once been too long stays an outage. |
| A standby timed rows that it had not overheard, or of a group that was airing as pages. | 51201: 19.1 s, 5.4 s | The bookmark carries the longest wait of a row, and bounds the successor's. |
| A row was timed from when it was given out, 4 s before it left. | 53190: 9.0 s, 6.3 s | It is timed from the end of the longest queue. |
| A page was taken as sent while its last row waited to be filled. | 50575: 6.6 s, 5.1 s | It is sent when that row has left. |
| A closed page was timed when the disk passed it, seconds ahead of the pages that were leaving. | 50045: 21.2 s, 16.7 s | It is timed by the page before it. |
| A terminal took any beacon that named no version, however late. | Found by reading | Beacons are ordered by their time too. |

The cycle also fell to its floor for a whole turn after every server had restarted. The bookmark was read, but a sender has no sizes
until it has trained its models, and a disk of no size was taken for an idle one. A group that airs by record still starts afresh after
such a restart, since its order is in no bookmark.
