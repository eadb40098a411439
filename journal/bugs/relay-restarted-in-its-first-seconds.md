# A relay that restarted in its first seconds was taken for a lossy one

**Found by** a sanitized run of `test_a_channel_that_is_not_heard_refuses_only_the_batches_that_touch_it`, in which a write was refused just after its relay's restart.

**Cause.** A server knew a restart only by a count below the one at the start of its comparison. That first count is near zero in a relay's first 2 s.
So the server took one process's count from another's, found most of the air missing, and refused writes for 3 s.

**On the way.** The test was first given a wait for the new relay, which hid the fault. That wait is gone.

**Fix.** A count below the previous answer's starts the comparison again. It costs nothing.

**Test.** `ARelay.IsNotLossyForHavingRestartedInItsFirstSeconds`.
