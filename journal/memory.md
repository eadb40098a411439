# A memory that outlasts a server's process

**Problem.** A crashed process was distrusted as much as a disk that had been put back from a copy. So three servers waited for an operator if one crashed, another crashed
5 s later and the first returned, though every disk was sound. Nothing on a disk can show that the disk is current. The evidence has to be somewhere else.

## What is remembered

Each server keeps 112 bytes in `/dev/shm/kestrel-UID/FEED-NAME`, which a crash or an upgrade leaves and a reboot takes away. Each change is one `pwrite`, made before anybody can rely on it.

| Part | Why |
|---|---|
| The origin and generation in which it last voted | A majority that has these has seen every generation that saved a write. |
| Raft's term and index, and the last version that it applied | A write is saved only once a majority have applied it. The term is there since a copy can have as many versions from a leader that was deposed. |
| Its member, until it asks for that one's removal | It counts as a voter only until then. |
| The member whose removal the leader has announced | See below. |
| For each server, the last generation that it promised to that one, or in which it asked for that one's promotion | It shows whether a silent server can have begun anything. |

A disk that holds all of it is **proved**. A missing memory proves nothing, so the earlier rule then applies. So does a memory of another list of servers, or one in a folder that is not the user's alone, or is not in memory.

The first process locks the file. A copy of its bundle used to take the file over and die on the port, which left a frozen memory that proved an old disk.
A process that starts beside another now keeps no memory, and empties the file whenever it promises or votes. Refusing to start would stop copies of a feed that run in separate network namespaces.

## The rule

A majority of the servers with proved disks may seed without the rest in two cases.

1. They all still vote in the best log's generation, and have promised no later one to any of the rest.
2. That generation's voters are all among them, and they have trusted none of the rest with it. This is a seed that failed, and it may be tried again any number of times.

They also need no operator beside empty disks. A promise now changes the stop that it names. Otherwise two seeders, which may now choose different numbers, could both have been promised on one report.

## Options

| Option | Verdict |
|---|---|
| Let any proved majority seed, and remove no silent voter | The study built it. With one server under repair, any reboot of another needs an operator, and for five the model fails. |
| Take the memory for exact, as the study's prototype did | The model loses a generation in three steps (`MEMORY_UNWARNED`). A copy can have every version that its server applied, and lack the removal of c that it had only acknowledged. Then a and c go on, and later b goes on with a's old disk. |
| Have the leader warn a quorum before it removes a voter | Chosen. It costs one round of calls. A test on real servers showed that a fourth server could then not leave beside a crash, so half of the voters do for a server that the list has dropped. Half for any removal fails in the model once a list grows (`MEMORY_HALF_WARNED`). |
| Note in the log which voters each server remembers | Not built. The same set of voters can come twice, and five servers would need a second mechanism. |
| Know a copy by its inodes and times | Not built. A file system that is rolled back keeps them. |
| Let a seed be tried again though its seeder is silent | Not built. That seeder may still run, and a server that has rebooted with an old disk would join it. Refusing such joiners trades one stop for another. |
| Keep the file in systemd's runtime folder | Not built. A run by hand would keep no memory, and leave the service's out of date. |

## The trade

A voter of three whose process had ended used to be removed within a second, after which the other two bore a reboot. The model does not allow both: once c is removed, a and c must not go on, since a and b may (`SPARE_FOR_SURVIVOR`).
So c now keeps its vote for 30 s, as a paused one always has. Within that time the feed bears any crashes, but waits if another server reboots or loses its disk. After it, the reverse holds. Crashes come in runs, since one bug meets every server, and a crashed process is back within seconds.
A server that is stopped with SIGTERM first has a silent voter removed, so a planned reboot needs no operator. Five servers still remove a silent voter after 3 s, since three voters bear a further loss without any gap.

## What the checks found

The simulation's new stories crash any number of processes, bring back only a majority, crash those again as they start, and demand a write within 5 s. Each of three faults showed there first.

| Stories of 1,000 that waited | Cause |
|---|---|
| Not counted | A server gave up its seat when it began to join, though its sponsor had already lost its quorum. It now does so just before it asks for the removal. |
| 279 | The member that still ran spent three probes of 1.5 s on finding that no quorum was left. It now stops once the others' memories allow a seed. |
| 3 | A joiner that awaited its promotion showed no memory, so its sponsor held on for 15 s. |
| 0, and none of 20,000 | |

The stormy stories now also spoil disks at a crash, and put back the oldest copy that the memory allows. 10,000 of three servers and 10,000 of five lost nothing.
A first draft counted no promotion that was pending in the best log. The model passed without that, since a server takes its seat only once it has applied its promotion, so the clause went.

| Search of `voters.pml` with `MEMORY` | States | Result |
|---|---|---|
| Three servers, four steps | 1,135,000 | no error |
| Three servers, three steps, with an empty disk beside an old one | 57,000 | no error |
| Five servers, two steps, from five voters and from three | 156,000 and 52,000 | no error |
| Three servers that become four, and four that become three, in two steps | 32,000 and 143,000 | no error |

All but the search of three that become four warned only half of the voters, which is the weaker rule. Three steps of five servers were not run, and `supervisors.pml` has no memory, so only the simulation checks the races between its messages.

## Measured

`lab/measure/scripts/crashes.py` gives the seconds from the start of the majority to the next acknowledgement. The feed is nearly empty, its disks are in memory, and it had three cores of a busy machine.

| Story | 0.6.0, one run | With the memory, one run | And a wait of 3 s for the last clock |
|---|---|---|---|
| One crashes, another 5 s later, and the first returns | None in 15 s | 5.1 | 4.2, 4.6, 4.8 |
| All three crash, and two return | None in 15 s | 6.1 | 4.3, 4.5, 4.2 |
| All five crash, and three return | None in 15 s | Over 6 | 4.6, 4.6, 4.4 |

After a crash of all, the log opens in about 0.7 s. The feed clock then waited 5 s for the absent servers' clocks, which is now 3 s and still most of the time. A clock that comes later is judged as any newcomer's is.
In the first story, the joiner spends 2 s on a sponsor that has just lost its quorum. With those cores overloaded by other tests the three took 7.5, 7.2 and 13.3 s. A large log adds its reading and two copies, which was not measured.

`site_faults.py` struck three servers at three sites with 94 random faults, among them 12 old or empty disks, beside 6 moves. None of 2,524 acknowledged writes was lost, and no recovery was needed.
A first run had stopped, since the script killed a moved server's old machine before the new one had taken its place, beside an empty disk. It now leaves that machine running.

The cluster's 200 tests were run once on Debian 13's etcd 3.5.16. One failed, since it damaged random bytes of a file that 3.5 pads with 16 MB of zeros. It now damages those in use, and passes on both.

## What it could not do in 0.7.0

[Marks of each run](whose-memory-it-is.md) and [a wait before airing](airing-what-is-remembered.md) have since closed most of this.

A snapshot of a virtual machine with its memory defeats it, as it defeated the process's own memory. So does a run of release 0.6.0, which keeps none, followed by a copy from just before that run.
A copy that is proved may lack a version which was committed but not saved. A silent server that had applied it then says "two histories" when it returns, and its disk must be emptied.
That version may have aired. Each generation has its own lineage, so a terminal that heard it drops its cache and mixes nothing, but it does see a rewind. That was [a bug](bugs/aired-version-taken-back.md).
