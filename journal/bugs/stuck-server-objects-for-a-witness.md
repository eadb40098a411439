# A server without its log stops publishing in a witness's name

**Found by** a model tester, on three real servers with a witness. Their clocks were 15 s ahead when one's disk was filled and its etcd member killed. The clocks were then set right.
From 30 s later, none of 20 and of 40 writes was acknowledged in two runs, because "a witness ignores the air". The witness was live. Publishing resumed once that server was killed.
Where the disk filled only after the clocks were set, all 20 were acknowledged.

**Cause,** from reading the code. `witness_reports` judges a witness by the server's own feed clock and lead, which change only as it applies versions. One that has missed a step back
thus finds every witness over 10 s late, and in `WitnessDoubt` one server's objection to the whole feed stands. [Such a server's rule for saving](stuck-server-keeps-a-site-off.md) is believed likewise.

**Fix.** A server that has applied no version for 10 s judges no witness. If it alone can reach them, their destination counts as unwitnessed meanwhile.

**Test.** `test_a_full_disk_does_not_overrule_a_witness_that_reads`.
