# Three sites under load

## The problem

The [earlier figures](sites-and-silent-voters.md) for three sites came from 200 writes a second, and a restart 20 s after a site's loss. We wrote `site_gaps.py`, which plays `market` and restarts after 5 s.
Its first try of that needed an operator, since the lost servers still voted. And a lost site took 3 to 14 s to vote again.

Every figure here is one run at scale 0.05, with five servers as 2+2+1 and round trips of 8, 20 and 25 ms. They shared three cores with compilers and other tests. Nothing was measured at full size.

## What was changed

| Cause | Change | What it gains |
|---|---|---|
| Under load a link to a dark server fills, and no member may be removed until etcd has dropped it. | The supervisor sets `TCP_USER_TIMEOUT` to 2 s on its member's sockets. | A joiner had waited until 7.3 s after the loss. The links that carried data are now gone within 3.7 s. |
| Each lost voter took a roll call of its own. | One call removes both. | The second goes 0.1 s after the first, and not 0.8 s. |
| A connection that gRPC gave up passed for a refusal, so the next call waited a whole second. | A silent server stays so until it answers. | Both are removed after about 4 s. Without this, one run took 4.8 s and one over 5.1 s. |
| A learner whose announcement came within its snapshot waits 5.4 s to make another. | It is started again in its folder. It has never voted, so the disk rule allows that. | Such joins took 6.6 to 7 s. Most now take 1.2 to 3.3 s, and two on starved cores took 5.8 and 6.8 s. |
| A member waited out three probes of 1.5 s, though the other voters said that they had stopped. | It asks after 250 ms, and stops at once. | In one trace it stopped 1.7 s after the crash, and 1 s of that went on asking the dark server. |

We had set `TCP_USER_TIMEOUT` aside because it needs the right to trace etcd. A parent usually has that right. Where a sandbox denies it, the server says so and waits as before.

The learner's restart at first never worked: etcd ended on its old socket, and the server tried to join for ever. Every test passed, since small logs are sent without a snapshot.
Only this script showed it. A join that follows a failed restart now waits for etcd instead.

## The gaps

The events strike the broadcaster, etcd's leader and another server in turn.

| Event | Longest gaps in acknowledgements, s | The aim |
|---|---|---|
| A server is killed | 0.45, 0.37, 0.11 | 0.6 |
| A server is cut off | 0.50, 0.53, 0.21 | 0.6 |
| Its site is lost | 0.54, 0.51, 0.77 | 0.6 |
| The same, and the broadcaster crashes 5 s later | 0.50, 0.86, 0.55, 0.74, 0.65, 0.51 | 0.6 |
| The same with three servers, which takes a seed | 4.9, 4.1, 4.0 | 3 |
| All five crash | 4.3, 4.5, 4.5 | 3 |
| A server restarts | 0.23, 0.33, 0.10 | 0.15 |
| No fault, at 80 ms, twice for 20 s | 0.25, 0.33, with no change of broadcaster or leader | No change |

The first three rows were much the same before: up to 0.38, 0.64 and 0.96 s. In one bench, terminals had new versions 0.63 s after the broadcaster was killed.
After a cut was healed, the feed twice took almost 8 s to be healthy. We did not find out why.

A seed still spends about 1 s on its first question to a dark server, and up to 1.5 s waiting out a lease that the old broadcaster may hold. That wait could go if the broadcaster is heard in the new lineage.
After a crash of all, the feed clock also waits for the last server to join. etcd's election timeout is a fixed 200 ms, and only the lease follows the distance.

## Random faults

`site_faults.py` struck feeds of three and of five servers, under 30 or 50 writes a second. 187 stories had 1,004 faults, with 79 old disks, 47 empty ones and 32 changes of the servers.
Each story ended healthy with no recovery or confirmation, and no server lacked an acknowledged write. The first 462 faults ran before the last of these changes.

Two more stories asked for `kestrel recover`, rightly. The script had emptied one of three disks while another server moved, which is two empty disks. It no longer does, and the manual now says so.
Two further runs were stopped to free the cores or to take a fix, and are not counted.

Before the mending, 46 stories waited for a minority that was off. The script sorts the last 21: the proof demands 19, and in two both of two voters had restarted.
