# A restore, `survive` or a rebuild aired an encrypted feed in the clear

**Found by** a model tester, in 0.5.0.

**How it showed.** A terminal with no seat read new writes after a restore on an emptied server while another remembered the
encryption, after `survive` at a site that had missed `seats encrypt`, and after a rebuild with an offline copy of `root.key`.

**Cause.** Each command assembled its own state. Without a quorum a restore read only its own disk, `survive` ignored the seats,
and a rebuild believed any `root.key`. Whatever was unknown counted as clear.

**Fix.** `settle_authority` merges the state, the disk of every server that answers, and the operator's word, and
`Restoration::begin` takes only its result. A server tells what its disk holds without a quorum. With `--seats` the air is
encrypted, unless the running feed is only prepared or the operator says `--clear-air`. If nothing shows that the feed has no
seats, the command is refused. A rebuild has no old state to merge, and applies the same rule to `root.key`.

**Cost.** A clear feed needs `--clear-air` when its `root.key` is offline and it is not running. A stopped feed that was only
prepared is encrypted by a restore without that flag. Each server without a quorum loads its checkpoint a second time to answer,
which takes that much memory. We did not measure this on a large market.

**Left.** A `root.key` beside a bundle is believed, so that a feed on one machine needs no flag. `seats prepare` marks the one
beside its own bundle, but not a copy beside another machine's. See [the open fault](restore-believes-first-bundles.md).

**Test.** `test_a_state_that_missed_a_change_of_seats_gives_nobody_the_air`,
`test_a_restore_without_a_quorum_learns_what_another_server_remembers` and
`test_a_rebuild_with_an_offline_root_key_is_clear_only_on_the_operators_word`.
