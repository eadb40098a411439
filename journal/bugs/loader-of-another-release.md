# A loader of another release failed with no useful message

**Found by** a model tester, on real processes.

**How it showed.** A roll of 0.3.0 on servers of 0.4.0 said only "a number is out of range". A load of 0.4.0 on servers of 0.3.0 said
"the piece must be a whole number", while `status` and `members` said that nobody broadcast and that there was no quorum.

**Cause.** `KESTREL.LEDGER n` kept its name when its series grew to 64 bits. The new loader never asked for the servers' release. The
other two commands took a server that does not know their calls for a dead one.

**Fix.** A piece is now `KESTREL.LEDGER PIECE n`, and the old form is refused with the advice to upgrade. The loader reads the release from `INFO`
before anything else. `status` says that it cannot tell who broadcasts, and `members` names the release and gives no table.
All four were run against a build of 0.3.0.

**On the way.** Giving the old loader its old format would keep it running, but it enters keys before they are listed. Today's servers pass
over those, so they would never expire.

**Tests.** `test_a_loader_of_an_earlier_release_is_told_to_upgrade`, `test_a_load_names_the_release_of_servers_that_are_too_old` and
`test_status_names_a_server_that_does_not_know_this_releases_calls`.
