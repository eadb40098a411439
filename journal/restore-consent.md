# What a restore may discard

## The problem

A restore is written on one stopped server, and takes effect at the next start of all. That may be weeks later, and the others may have
acknowledged updates meanwhile. [Four bugs](bugs/old-permit-outranked-later-updates.md) came of this. The disks of "restored, and then the others went on"
were the same as those of "the others went on, and then it was restored".

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Keep the earlier permit's source in a second `recover` | It mends one variant, and leaves every restore on a voter. |
| Refuse a restore while others run | It breaks a documented procedure, and does nothing if they are out of reach. |
| Let a permit lapse | Updates within the span are still lost, and a slow restore fails. |
| Always ask at the start | Every restore takes two commands, and scripts stop. |
| Ask whenever a log is longer than the restored server's own | Servers never stop at one version, so this asks nearly always. |
| The permit records what its command saw, and when | Chosen. |

## The rule

The best log of each other site must pass, or all wait. These are tried in order.

1. The command saw all of that log. It passes. This is how the operator settles the question, with no new option and no clock.
2. The restored server is not among its voters. It fails, since the operator has told the others to go on without it.
3. Its last update is below a head that the command saw in that generation. It passes. Entries without batches or a schema do not count, since a quiet feed commits those too.
4. The command found a log running. It fails.
5. Its last update is stamped before the command. It passes. A steady error of the restored server's clock is taken off, and a clock that has gone back shows nothing.

Only the last step needs clocks, and it cannot do without them: servers that were off and servers that were out of reach give the command the same silence.
So each server also keeps what is discarded. It links the files, which takes no room and no time in proportion to them. A backup file would be handier,
but would need a second copy of the store in memory at each such start.

## The search

`SimulatedSites` runs the real rule on simulated disks. Its steps are to write, start, stop, crash after a seed or a join, restore (also cut off, or far above the clock),
recover, give a server up, and empty a disk. After each step all are restarted, and any question is answered as advised. No log may open without an update
from after its command, no restore that was given up may win, and the advice must settle the question.

The tests take every story of five steps on three servers, and 1,000 random ones of 16 steps on each of three and five. The one failure that it found was
a story with an emptied disk and an excused one together, so that no disk which answered held the later history. That is outside P6, and the search now allows one missing log.
Its clocks are right, and separate tests have wrong ones.
