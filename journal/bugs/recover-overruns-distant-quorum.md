# `recover` discards the log of a distant site that has a quorum

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** `recover` refuses while the servers have a quorum or another holds a better log, and a server that does not answer must be named in
`--confirm-off` (docs/operations.md).

**How it showed.** With sites A, A and B that are 280 ms apart, s3 is stopped while A acknowledges writes. At B, `kestrel members` says "The log has
NO quorum". `recover` says only that s1 and s2 have not said what they hold, which may be more. With `--accept-loss-after`, and no `--confirm-off`, it
reaches both and restarts them from s3's old disk. It exited with 0 and 20 of 20 acknowledged writes were gone, in 2 of 2 runs. At 20 ms none was.

**Cause**, from reading the code. `Roster` (src/server/cluster/roster.cpp) asks with `kAskTimeout`, in which a new TLS connection does not open at
that distance. `Recover::run` makes both its checks by that roster. `Restoration` then asks again with `kSilenceTimeout`, hears the servers, and
repeats neither check.

**Fix.** `recover` makes its checks with the patience of its orders, and refuses if a server answers only afterwards. It takes up to 4 s longer
beside a silent server. `kestrel members` still allows only a second.

**Test.** `test_a_recovery_sees_the_quorum_of_a_distant_site`.
