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

