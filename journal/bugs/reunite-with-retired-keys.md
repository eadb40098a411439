# `reunite` stops a feed whose key was changed while one site was lost

**Found by** a model tester, on real processes.

**Promise.** `reunite` stops the feed for one start of all servers (docs/operations.md).

**How it showed.** One server of three went on after `survive`, and its signing key was changed. The other two returned with empty disks and their old bundles.
`reunite` ended with status 0, and said that the feed was not on air yet. Publishing was refused for the 30 s until they were given the new key, and then
resumed within a second. If they had it beforehand, the feed went on.

**Cause.** `require_current_key` reads only this server's bundle. A server with a retired key vouches for no report, so nobody hears the survivor.

**Fix.** The command asks each server for its key before it stops the log.

**Test.** `test_a_reunion_with_servers_whose_key_is_retired_leaves_the_feed_running`.
