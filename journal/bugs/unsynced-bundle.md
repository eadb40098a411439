# A power cut soon after the first start emptied the bundles

**Found by** a model tester, on 0.5.0.

**How it showed.** The bundles were copied, started and written to, and every server lost power within 15 s. Their settings, keys and first checkpoints were empty,
so about 250 acknowledged writes could not be read.

**Cause.** The log was synced, but not the files that it builds on, which the server only reads.

**Fix.** A server syncs those files and their folders before its member starts. It also refuses etcd before 3.4.21 and 3.5.5, which can apply an entry before the disk holds it.
That part came from a model's review, and was not shown on a real etcd.

**Cost.** About twenty syncs at each start, made together.

**Tests.** `test_a_server_syncs_its_bundle_before_its_member_starts` and `test_an_unknown_version_is_refused_at_start`.
