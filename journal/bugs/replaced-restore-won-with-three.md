# A restore that was given up with `replace` still won with three servers

**Found by** a model tester, on real servers.

**How it showed.** s3 was restored while the others ran, and stayed off. The operator confirmed it off. At the next start of all the feed was healthy
on the backup, and 30 of 30 acknowledged writes were gone. Five servers waited, as they should.

**The cause.** [The rule](given-up-restore-won-later.md) asks whether the log lacks the restored server among its voters, and `replace` never left fewer than three.

**The fix.** It takes a server off as long as a majority of all remain. With three, the other two were needed for each commit anyway.

**The cost.** A server that was wrongly confirmed off must rejoin before it counts again.

**The test.** `test_a_restore_is_given_up_by_replacing_its_server_while_the_others_run`.
