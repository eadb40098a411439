# An archive was sent the seats' master, and showed it to every local user

**Found by** a model tester (`parcels` 2), and the project's own review (K16).

**How it showed.** The user `nobody` copied the checkpoint that an archive was fetching, and it had the master. Any program with an archive's certificate could fetch the same.

**Cause.** The servers sent whole checkpoints and entries, and the archive stripped them afterwards. A fetched checkpoint had the mode 0644, on servers too.

**Fix.** The servers leave the seats out before they send. For a checkpoint they replace one piece as they stream it, so they decode no page. A fetched checkpoint is private from its first byte.

**Cost.** A server decodes the heading of each entry that it sends to an archive. That was not timed.

**Left.** An archive's certificate still cannot be revoked by itself.

**Tests.** `test_no_server_sends_an_archive_a_secret_of_the_seats` and `test_an_archive_holds_no_secret_of_the_seats`.
