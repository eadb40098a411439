# After a double loss, the advice passed over a later checkpoint

**Found by** a model tester, on three real servers.

**How it showed.** One disk was lost, one had a damaged log beside a sound checkpoint of version 2,255, and the third had an old log
that ended at 26. The servers advised `recover` on the third, which accepted, and 101 acknowledged writes were lost.

**The cause.** The rule for disks named the best log as soon as too many were missing, before it looked at checkpoints. `recover`
compared only the other servers' logs.

**The fix.** The rule looks at checkpoints first, and `recover` refuses while a server that answers holds a later one.

**The cost.** If that checkpoint cannot be read, its server must stay stopped during the recovery, as the message says.

**The tests.** `DiskRule.AfterADoubleLossALaterCheckpointIsAdvisedBeforeTheBestLog`, and a step in
`test_old_logs_do_not_go_on_while_a_checkpoint_holds_later_writes`.
