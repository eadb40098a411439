# A restore filled in publishers with lenient defaults

**Found by** a model tester, in 0.5.0.

**How it showed.** With a backup of 0.4.0 and no `[[publishers]]` left, five of eight publishers got a revoked credential's wider
rights, a deadline was dropped so that a total looked complete, and a publisher that was named without its file was revoked for
good. `--publishers ''` left a feed on loopback open. A rehearsal named the real feed's silent publishers for ever.

**Cause.** A row came from whichever credential had the lowest fingerprint, and was occasional. An empty table stayed open. A
rehearsal cleared the table but not the names.

**Fix.** A row has the rights that all its good credentials had. A restore gives it the default deadline and says so, and refuses
its name without a file. Any `--publishers` closes the feed. A rehearsal clears the names.
A restore that would leave the feed open is refused if credentials lie beside the bundle.

**On the way.** The test of earlier releases' backups gave an empty `--publishers` for open feeds, and then could not log in. It
now leaves the option out.

**Cost.** The operator must set a deadline again that only the old settings had.

**Test.** `EarlierBackup.GivesAnUnlistedPublisherTheRightsOfItsGoodCredentialAndADeadline`,
`EarlierBackup.IsRefusedIfANamedPublishersCredentialIsUnknown`, `RestoredPublishers.MustLogInIfTheOperatorKeepsNone` and
`test_a_rehearsal_names_no_publisher_of_the_real_feed`.
