# Sites, and voters that fall silent

## The problem

Five servers at three sites lost nothing, but were not available enough. Once a server or a site was down, one more restart stopped the feed until an operator acted.
A rejoin beside a dark machine took 25 s. At 80 ms between sites etcd's leadership went round all five every 30 s, since a slow commit passed for a slow disk.

The figures below are single runs of five real servers placed 2+2+1, with 20 ms between sites, 40,000 records and 200 writes a second, on four busy cores.

| Fault | 0.4.0 | Now |
|---|---|---|
| A site is lost, and a third server restarts 20 s later | An operator | 0.05 s without acknowledgements |
| One server is off, and two more restart | An operator | 10.4 s, and 13.4 to 13.8 s while the start still waited for its clock |
| A server rejoins beside a dark machine | About 25 s | 7.4 s |
| No fault, 80 ms between sites, for 62 s | Four or more offers of the leadership | None, and the longest gap was 0.11 s |

## Removing silent voters

The disk rule stops the feed when a quorum of the *present* voters has only one member that answers, and that one has restarted. A live majority may change the voters, so the leader's supervisor does so after 3 s.
It leaves a majority of the servers. Three conditions came from asking what a removal could make worse:

| Condition | Without it |
|---|---|
| Those that answer and write are a quorum | A server whose supervisor is silent may still be the member that gives the quorum. |
| No other server hears it | With one link cut, the leader would remove a server that cannot rejoin, and the leader's own death would then stop the feed. |
| No member has a full send buffer | etcd stalls on closing that connection. |

It has a price. A server that was only paused or cut off must copy the log again. And if one of the two remaining voters of three dies for good before the third has rejoined, an operator must confirm it off, where 0.4.0 went on.
We wanted a rule for that case: the survivor never restarted and is in every quorum, so it has every write. But either voter could use that rule with the third server, in turn, and only the third's disk would tell. So it was not built.

## Two more ways to seed

| A seed does without | If | What the model shows without that |
|---|---|---|
| The third of three, which does not vote | One of the two voters has run without a break | The other voter's old disk hides a later generation. |
| One voter | Four or more vote | A write is lost. |
| | They did so before the last change too | A write is lost. |
| | Only one is silent | A generation's number is used twice. |
| | No log is missing | A generation's number is used twice with two missing. With one, searches of three steps found nothing, and we keep the clause as slack. |
| | No later generation was promised | A quorum is left running. |

`voters.pml` now runs for three servers too, and removes voters whose members still run. `supervisors.pml` gained the removal and the seed without the third server, so that their messages may race.

| Search | States | Result |
|---|---|---|
| `supervisors.pml`, three servers, with removals | 15.6 million | no error |
| `voters.pml`, three servers, five steps from two voters | 1.6 million | no error |
| `voters.pml`, five servers, three steps from three voters | 772,000 | no error |
| `voters.pml`, five servers, three steps from five voters | 1.2 million | no error |

## Two sites hold each write

After a removal, the servers of one site can be a quorum. So each server holds a receipt back until a server of another site has applied that version, which its heartbeat says.

| Option | Verdict |
|---|---|
| Keep the voters such that every quorum spans two sites | It forbids the removal after the loss of a site, which is the one that matters. |
| Wait only while the voters allow a quorum at one site | It saves a round trip, but needs the voters as of each commit. Not built. |
| Count a site as up while its heartbeats come | A server whose member has stopped would hold up every write. |
| Count it as up while it applies versions | Chosen. The patience runs only while this server applies some, so a stall of the whole feed leaves nobody alone. |

## Slow disks

A supervisor reads the time of its member's own syncs from etcd's metrics, whenever a commit is slow. Timing syncs of our own would add writes, and would not show what etcd waits for.
Only a leader whose syncs take over 25 ms gives its place up, and only a broadcaster with such a disk hands over to another site for speed. A leader that is merely short of processor time no longer yields.
We did not make etcd's leader follow the broadcaster: in a trial every kill then took both, and failover was slower.

## Waits for the dark

A joiner waited for any connection that went unanswered, which a dark machine's does for minutes. Only a full send buffer can stall etcd, and etcd drops such a connection within 5 s. The kernel's socket diagnostics give the buffer's state, which `/proc` does not.
Setting `TCP_USER_TIMEOUT` on etcd's sockets also works, but needs the right to trace it.

A supervisor no longer waits for one that did not answer its last call, and calls it in the background. A start no longer waits 5 s for the clock of a server that has already been silent that long.

Two waits remain. Members take about 5 s to find that no quorum is left, in three probes of 1.5 s. And a learner that is sent a snapshot often waits 5.4 s for etcd's own announcement, whose timeout has no setting.
[Sites under load](sites-under-load.md) supersedes this: it ends both waits, and does set `TCP_USER_TIMEOUT`.

## Hung disks

A joining etcd asks the first member in order who it is, and one with a hung disk gave a stale answer. That voter is now removed first. If no more can be removed, its stale answer still keeps a joiner out until its member is killed, which its own supervisor does unless that hangs too.
A supervisor whose step is overdue counts as silent, so `kestrel replace` accepts it. A thread that touches no file ends the process 20 s after SIGTERM.

## An independent try

A model tester ran real feeds of three servers and of 2+2+1 through a delaying router, with 12,500 records and disks in memory. Each story had three to seven steps: kills, pauses of a
server, its supervisor or its member, whole, one-way and single cuts, and old and empty disks within P6's assumption. 339 steps came just after a removal, a join or a seed had been logged.
After each story every server was asked for the writes acknowledged in it.

284 stories had 1,366 faults, with 142 old disks, 69 empty ones, 210 removals and 155 seeds. 796 of the faults came after the two fixes below. Of about 170,000 acknowledged writes none was missing,
no terminal went back, and no member started in a used folder. Three more stories were given up unchecked, since the feed was not healthy after 90 s on a badly overloaded machine.
In five scripted losses of a site that was a quorum by itself, a recovery at the other site had every acknowledged write.

Many stories ended with a minority off. 42 then waited for an operator, or for that minority:

| Stories | Cause | Does the proof for the present voters demand it? |
|---|---|---|
| 16 | A quorum had only one member that answered, and that one had restarted | Yes |
| 9 | A server failed during a seed | Not always |
| 7 | One of two voters failed while the third server was away or rejoining | No, but see below |
| 6 | Four of five voted, and two servers were silent | No. It is a known issue. |
| 3 | Both of two voters restarted while the third server was off | No, but an old disk could hide a later generation |
| 1 | A dead learner kept the third server from a lone seeder | No. It is fixed. |

**A dead learner** was evicted only while three voted, since a removal that came after the second voter's promotion would leave the first alone. With one voter both requests pass through
its supervisor, which now grants only the first that it is asked for. Evictions are still not modelled.

**A hung member** cannot name the voters. So with the third server off, its supervisor never stopped it, and the other voter waited for that. It now takes another's word, and the feed went on after 7.5 s.

**The window after a removal** lasts from about 4 s of silence until the server votes again, which took 1.7 to 3.2 s after it woke, with a small log. Three servers stopped when a second was killed 2 s before
the waking or up to 1 s after it, and went on at 2 s and 4 s. Release 0.4.0 went on within 1.4 s in four such trials. Five servers stopped when a second site was lost as the first came back, and went on at 2 s.

We tried a rule for three: one voter and the third server may go on if neither has restarted. By itself it passes (1.9 million states, five steps). But it cannot stand beside the seed without the third server.
After a and c have gone on, a may return with an old disk while c is silent, and to b that is just a restart of a. `SPARE_FOR_SURVIVOR` shows it. We kept the seed without the third server, since a repair lasts longer than a rejoin.

**Two of five can now commit alone,** once two have been removed and a third is cut off. When both their disks were then emptied, the feed stopped and asked for a recovery, and their last writes were gone.
Release 0.4.0 refused those writes. P6 now says that it covers two empty disks only while four or five vote.
