# The supervisor as a core, in a simulation of its own

**Problem.** `server/cluster` decides whether acknowledged writes survive, and had no assertion. The spin models check a rule that is written a second time by hand.
The shipped rule met random faults only in `RandomCrashes`, which plays one story for each size of feed on real etcd members.

## Options

| Option | Verdict |
|---|---|
| Make every step of a join and a seed an effect of the core | Not built. It would rewrite `MemberStarter`, whose waits are fitted to etcd's habits, with only slow tests to guard it. |
| Keep the blocking code, and run it on fibres against modelled ports | Not built. It would cover the most code, but leaves no core, and needs a stand-in for gRPC and for etcd's whole client. |
| Move the state and the decisions into `SupervisorCore`, and model the steps that carry them out | Chosen |

The core has the status, the promise, the excuses, the disputes over lists, the order of a seed's promises, the opening of a log, the rest after a failed seed and the patience with learners and silent voters.
It asserts the order of its phases, and what each decision needs. `OwnStatus` is now only its lock and its disk. [The simulation](../lab/supervise/README.md) models the rest, so a mistake in `Supervisor` or `MemberStarter` escapes it.

The folder grew from 7,011 lines to 7,174, without tests. The four routes by which etcd's leader yields were left apart. They run at different moments, one of them within the wait for a
trial write, and have different back-offs, so one choice would have changed their behaviour.

## What it found

**A loss among five.** Three servers open the first log, while the other two have only promised. Two of the three are emptied, and the third is put back from a copy that still has its permit.
The permit then began the log again, without the acknowledged writes. The rule for two empty disks beside a possible copy had left permits out. It showed in 2 of 10,000 stories of five servers, and
in none of 30,000 once the servers asked for `kestrel replace` there too. A restore's permit goes by the same rule.

**Stops.** These runs are from before faults were also aimed at the servers whose members run, and in them no story hung without asking for an operator. Up to a majority of the disks were spoiled at once,
so the shares say nothing of a real feed.

| Servers | Stories | Needed a recovery | Asked whether a disk is old | Lost writes as in a power cut |
|---|---|---|---|---|
| 3 | 20,000 | 4,558 | 1,851 | 97 |
| 5 | 30,000 | 5,746 | 5,304 | 0 |

Every stop had two spoiled disks, but for [the last voter of three](bugs/old-copies-lose-writes-unnoticed.md) beside one. Every loss was of three servers, with a copy beside an empty disk and no disk that held the write.
With aimed faults, one of 10,000 stories of three servers ended in "two histories", and rightly: a copy beside an empty disk had hidden a generation that acknowledged nothing, and a copy from that one was later put back.
The judge now allows that stop after such a seed alone.

**A slow return.** Seed 19,746 of three servers failed the demand for progress, alone among 20,000, and all 20,000 of five pass. A server is joining as the generation ends, and is cut off while
its sponsor seeds the next. The other two go on, but it is still joining 30 s after the mending. `MemberStarter::await` asks only whether the sponsor writes, so by its code it gives up after 90 s without progress.
It now gives up once the sponsor writes in another generation.

A story of three servers takes about 2 ms, and one of five about 4 ms.

## Whether it can fail

Twenty-five changes were planted in the rule and the core, one at a time. Each met the unit test's 1,500 stories of three servers or its 800 of five.

| Outcome | Changes |
|---|---|
| A lost write | The worst log seeds; any number of logs may be lost; a silent voter is spared; a restart goes unnoticed, in the rule or the core; the last voter of three is trusted; a seeder opens alone |
| An assertion of the core | A seed beside a running member; a generation is used twice |
| A wrong stop | Servers forget that they never voted, in the rule or the core; a restarted voter counts as holding every commit |
| Not caught | Thirteen, among them each condition of a promise, a pending change of voters, and the finer conditions on two missing logs of five. They need a race, or several faults in one order. The spin models and the rule's own tests are for those. |

**What failed.** The first stories spoiled any number of disks, and 176 of 400 ended beyond repair, often early. Checking only acknowledged writes missed a seeder that opens alone, since an acknowledgement also
waits for a majority, so the judge now holds seeds to all that an open log has committed. Faults at random servers never showed the loss beside the last voter of three in 1,500 stories. Aimed ones showed it four times.
