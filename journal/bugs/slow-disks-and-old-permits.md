# Very slow disks on every server hold up a start

**Open in part.** A model tester saw it on real servers, along with [a forgotten restore](superseded-permit-kept-its-server-out.md), which is mended.

**How it showed.** Three servers at 200 ms a sync took no write in 70 s, and one at 700 ms took none.

**The causes.** A commit takes one sync or two, since it queues behind the supervisor's probe. Three fixed limits were shorter than that.

| Limit | What happened | Now |
|---|---|---|
| 500 ms for the write with which a server joins the log | It was tried for ever. | Each commit has three of this disk's syncs on top of its timeout, and is sent again no sooner than one. |
| 1.5 s for the supervisor's probe | A sound member was replaced, again and again. | The same |
| 1.5 s for a lease | Each had ended before its entry committed, so nothing was sent. | A lone server counts from the end of the commit, since no standby counts at all. |

**What failed on the way.** The allowance first came from the quickest of the last probes. A member's first probe has none before it, and members were still lost to that.
It is now the disk's own trial, for as long as the probes bear that out.

| First write, on a busy machine | Before | After |
|---|---|---|
| One server, 900 ms | Not run. At 700 ms, none in 70 s | 39 and 41 s |
| Three, 200 ms | None in 70 s | 37 s, and 30 and 33 s with earlier forms of the fix |
| Three, 450 ms | Not run | None in 110 s, with an earlier form |

Most of that time is etcd's own start, which takes about 28 syncs. In [87 more starts](../changed-tests-0.4.0.md#looser-and-not-put-back) of one server, 86 took 37 to 47 s, and one was not on air
after 60 s. Its cause is not known.

**What is left.** At 450 ms etcd's leader is silent for longer than the 200 ms after which the others elect another, changes of membership time out, and a commit outlasts the longest lease.
Longer limits would have to be fixed when a member starts, and agreed between servers. One slow moment at power-on would then slow every later failover, so that was not built.
Terminals are stale between versions that are over 600 ms apart in any case.

**Tests.** `test_a_feed_whose_only_disk_is_very_slow_comes_on_air` and `LoneFailoverCore.SendsHoweverSlowItsCommitsAre`. The expected failure is
`FailoverCoreTest.OneOfSeveralSendsThoughEveryCommitTakesTwoSeconds`, which shows the lease alone.

**Starved processors look the same.** In one run of the whole suite at a load of about 270 on 32 cores, commits took 0.2 to 0.6 s. Four end-to-end tests then waited 120 s in vain for a server to join, all within the same three minutes.
Earlier in that run, `Supervisor.RemovingTwoLostServersOfFiveGivesBackSlack` got no answer from the log in time. None of these tests was changed, and they passed in the next run, at a load of about 100. The cause was not traced further.
