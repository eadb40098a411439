# A confirmed restore was undone, and `reunite` could not be repeated

**Found by** a model tester, in 0.5.0.

**How it showed.** A restore reached one server of three and succeeded. That server was stopped at once, and the feed then went on
with the old history. A `reunite` that was killed after its first order refused every further run.

**Cause.** A server keeps an order in memory until it has stopped, and without a majority the command waited for nothing.
`reunite` took its own permit at the other site for a later history.

**Fix.** The command waits until each server reports the new lineage from its disk. It gives its own server the order first, so a
second run finds the state there, and `reunite` runs while any server still waits with an earlier lineage.

**Cost.** A restore on a minority waits for their restart.

**Test.** `test_a_confirmed_restore_is_on_the_disk_of_a_minority` and
`test_a_reunion_is_run_again_for_a_server_that_missed_its_order`.
