# Going back from a rebuild gave seats unsold keys, or aired an encrypted feed in clear

**Found by** a model tester, who followed the manual. The rebuilt feed had split a channel off, or had been encrypted. After a restore on the
old servers, a seat read the channel that it was never sold, or a terminal with no seat read new writes.

**Cause.** A restore took any feed that could write for one that had missed nothing. It then skipped the prefixes in the list of seats, and the
question about encryption. The old servers knew nothing of their successors.

**Fix.** Only a restore that discards nothing believes the running feed. Every other checks the list and asks. If the signing key has changed since
the backup, as it has after every rebuild, it also asks about logins and used seat numbers. See [the entry](../frozen-for-a-rebuild.md).

**Cost.** A restore on a running feed needs `--clear-air` or `--seats`, as the manual always said.

**Tests.** `test_going_back_asks_about_encryption_and_logins` and `test_going_back_gives_no_seat_the_keys_of_a_later_channel`.
