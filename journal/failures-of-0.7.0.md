# What failures cost in 0.7.0

**Problem.** [The memory](memory.md) changed the rule for disks, and had met only 94 random faults on real servers, with no reboot among them. Most of the targets for failures had no figure.
Everything here ran on three cores of a busy machine, with the disks in memory.

## A thousand random faults

    lab/measure/scripts/site_faults.py OUT --reboots --faults 250 --seed 1 --sites 1,1,1    # and seed 2
    lab/measure/scripts/site_faults.py OUT --reboots --faults 250 --seed 3 --sites 2,2,1    # and seed 4

These ran 22a01a47, with round trips of 8, 20 and 25 ms, and ten writes a second at each server. **1,009 faults lost none of 52,869 acknowledged writes.** A story has at most one old or empty disk. No terminal listened.

| | Three servers | Five servers |
|---|---|---|
| Faults; stories | 505; 87 | 504; 93 |
| Old disks; empty disks | 28; 36 | 43; 30 |
| Reboots, also of servers that were already off | 256 | 348 |
| Moves, or removals with an addition, beside the faults | 17 | 37 |
| Acknowledged writes; lost | 16,224; 0 | 36,645; 0 |
| Recoveries | 0 | 0 |
| Questions whether a disk is old, which `replace` answered | 5 | 0 |
| Stories that left a minority off; **those in which the majority waited for it** | 37; **25** | 30; **12** |

Once every fault was mended, the feed was healthy after 5.1 s in the median, and 19.8 s at most.

Reboots make the waits common. In 29 of the 37, the silent voters and a restarted one were a quorum. We read the other eight, and each is [a known stop](remaining-stops.md).
Two had a server that had yet to rejoin, two had two of five silent beside a reboot, and four had a seed that was cut short. One of those four was wider than its known issue said:
the seeder had rebooted just before, and another server's crash ended its seed. The row now says so.

### Four runs that failed first

The same four seeds had been started before, all at once on three cores. They ended early, after 300 faults. Their finished stories had lost nothing, and each one's last story went unchecked.

| Seeds | How it ended | Cause |
|---|---|---|
| 1 | No healthy feed in 120 s | The script. A machine that was to be moved had been stopped by a fault. The script took that for the move's end and deleted its disk, beside another empty one. |
| 2 | No move in 120 s | The script. It waited for the move and did not start a stopped server, which the move said that it needed. It now keeps every machine running until the move is made. |
| 3 and 4 | In the same minute, an added server did not catch up in 80 s, while the others took writes. | Probably starvation. Sixteen servers need about six cores, and commits took 0.2 to 0.9 s. With one run on three cores, the same stories passed. |

etcd's logs of the last two were not kept, and the script now keeps them. To provoke it, five servers on one core had a server removed, rebooted and had it added again. Each join took 14 s at most.
Beside a busy loop one took 32 s, and etcd's log shows why. A new member answers nothing until it has applied its own announcement, and gives each try 5.4 s. One that lags by more seems to make no progress. That was not changed.

## The gap in acknowledgements

    lab/measure/scripts/site_gaps.py --scale 0.02 --rest 4 --sites 2,2,1 --events ...

These ran fb4d8662. **The feed is a fiftieth of `market`**, and five servers nearly filled the cores. Each event struck the broadcaster, etcd's leader and another server in turn. None of 104,954 acknowledged writes was lost, and none needed an operator.

| Event | Five servers, s | Three servers, s | Target |
|---|---|---|---|
| `kill` | 0.41, 0.36, 0.28 | 0.38, 0.41, 0.27 | 0.6 s |
| `cut_off` | 0.47, 0.31, 0.31 | 0.46, **0.82**, 0.30 | 0.6 s |
| `lose_site` | 0.58, 0.47, 0.30 | Not run | 0.6 s |
| `crash_before_move`: another is off for 10 s between the command and the new machine's start | 0.36, 0.47, 0.68 | 0.64, 0.43, 0.47 | No operator |
| `crash_amid_move`: the same just after the new machine has changed the list | 0.68, 0.64, 0.59 | 4.8, 4.8, 5.4 | No operator |
| `crash_amid_remove_and_add`: the same after each command | 0.70, 0.51, 0.86 | Three cannot lose one | No operator |

Three servers have a worse moment, which these runs did not hit. If one fails once the old machine has lost its vote and before the new one has its own, the feed [waits for it](../docs/known-issues.md#stops).

## Bad links and disks

    lab/measure/scripts/bad_links.py --seconds 20

These ran fb4d8662, on three servers with a nearly empty feed, beside a run of random faults. No acknowledged write was lost. The status is that of the last run.

| Story | Longest wait, s | Takeovers | The status |
|---|---|---|---|
| Every uplink loses 5% | 0.12, 0.11, 0.11 | None | It spoke of a loss of 11% in the last run, and of none in a fourth. |
| 20% | 0.48, 0.49, 0.47 | None | "Every monitor loses 15% or more of the air from s2." |
| 50% | 2.2, 1.7, 1.2 | None | The same, with 45% |
| The way to a relay loses 5% | 0.21, 0.20, 0.18 | None | Healthy |
| 20% | 0.96, 6.2, 1.3 | **1, 1**, 0 | It names the loss. |
| Every sync takes 120 ms more | 2.4, 3.9, 4.4, and 6.1 in a fourth run | None | "Writes have waited up to 4 s" was its commonest complaint, which does not name the disks. |
| 300 ms | 7.4, 7.0, 14.8 | 0, 0, **2** | "No server is broadcasting", in the last run |
| A relay moves, and its name follows at once | 0.56, 0.74, 0.64 | None | In two other runs it named the old address, at which nothing listens. In the last it mostly spoke of loss. |
| A terminal starts without its spare line, until its first answer | 2.05, 2.06, 2.07 | None | It names the missing interface. |
| A switch forgets a terminal, until its next answer | 4.1, 4.3, 4.1 | None | `no_signal`, which **does not name the switch** |

So the last three meet their 10 s. The air stays where it is on equally bad uplinks. It does not behind a lossy way to a relay or on very slow disks, and both are known issues.

## The size of the code

`cluster` and `uplink` were to end smaller than in 0.6.0, and both grew.

| Lines | 0.6.0 | 7134cfbf |
|---|---|---|
| `src/server/cluster`; its tests and models | 7,222; 4,276 | 7,857; 4,788 |
| `src/server/uplink`; its tests | 3,740; 1,402 | 4,585; 1,813 |

The memory and the supervisor's core account for the first. The evidence of delivery accounts for most of the second, since it stands beside `Reach` and did not replace it.
A search by name and by the libraries' symbols found no function, field, constant or setting in either folder that the product does not use.
