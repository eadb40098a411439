# A restore's dry run changes a running server's list

**Found by** a model tester, on real processes.

**Promise.** `restore --dry-run` changes nothing.

**How it showed.** A copy of s1's settings had new addresses for s2 and s3, and a higher `servers_revision`. A dry run with it said that nothing had been changed.
The feed was then unhealthy, since s1 had heard of a later list. After the others had been paused for 3 s, s1 took that list for its own, and for the 25 s that followed it
and they took each other for silent. Only s1 knew of a broadcaster. Without the dry run the feed stayed healthy, and so it did in 0.5.0 with it.

**Cause.** `Restoration::ask_servers` announces the settings' list before anything is checked. A server takes a list that it has heard of whenever its member cannot write.

**Fix.** A dry run announces nothing.

**Test.** `test_a_dry_run_gives_no_server_another_list`.
