# The manual's rebuild turned TLS off

**Found by** a model tester, following the manual.

**How it showed.** `create --root` on a loopback feed that had been made with `--tls` gave a feed without it, and said
nothing. The manual's command for the overnight roll also failed on a feed with credentials.

**The cause.** TLS is set in each bundle's heading, which a rebuild does not read.

**The fix.** An authority beside the root key means that the feed has TLS. If both files have been moved elsewhere, nothing
given to the command tells of it, and the manual says so. The roll's page now names `--publisher`: the command was right to
refuse to guess.

**The test.** `test_a_rebuild_keeps_the_authority_and_retires_the_old_servers`, which no longer repeats `--tls`.
