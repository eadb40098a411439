# `kestrel local` stopped on a hang-up, even under `nohup`

**Found by** a model tester, by reading. The test then showed it.

**Cause.** It waits with `sigwait`, which takes a blocked signal even if that is ignored.

**Fix.** It does not wait for SIGHUP if it was started with that ignored. That costs nothing.

**Test.** `test_local_outlives_a_hang_up_under_nohup`.
