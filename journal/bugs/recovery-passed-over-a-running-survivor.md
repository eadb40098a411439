# A recovery passed over a survivor that had kept running

**Found by** a model tester, on real servers.

**How it showed.** Of five servers one stopped early, three were lost, and one never stopped. `members` showed a version only for the first, and `recover` there merely remarked that the
survivor "has not said what it holds". So 60 of 70 acknowledged writes went.

**Cause.** A supervisor reads its disk only once its member has stopped, and a member runs on for as long as it may regain its quorum. `recover` took such a server for one that is off.

**Fix.** `recover` refuses while any other server answers and has not read its disk. It and `members` say to restart that server, after which the disks are compared as usual.

**What was weighed.** A running member could report its last applied version. But it may hold a later entry that was committed and acknowledged elsewhere, which only its disk shows.

**Cost.** The operator restarts the survivor, even if it turns out to hold less.

**Test.** `test_a_recovery_does_not_pass_over_a_survivor_that_kept_running` failed without the fix.
