# Cutting servers from the settings lost acknowledged updates

**Found by** a model tester, on real servers. The manual has no such step, but nothing refused it.

**How it showed.** Five servers became one, or three of which only one had voted. The feed was healthy, and had lost 68 of 91 writes, or 31 of 133.

**The cause.** A voter that the settings did not name made the voters unknown, which mattered only if two logs were lost.

**The fix.** Such voters count as lost logs. If they could have committed, the servers wait, and offer the old settings or `recover`. Five voters may still become three.

**The cost.** Going down to one server takes `recover` or a restore, even after a clean stop. So does giving most servers a new name and a new address at once.

**The tests.** `test_a_server_does_not_go_on_alone_once_the_others_are_cut_from_its_settings` and `DiskRule.VotersThatTheSettingsNoLongerNameCountAsLost`.
