# A restore that was given up just after its seed drew the wrong advice

**Found by** a model tester, on three real servers.

**How it showed.** A restored server seeded and died before anybody joined. The others went on without it. At the next start of all they
advised `recover` on it, at version 5, and said that the two at version 60 had lost their logs.

**The cause.** [The rule for a restore that was given up](given-up-restore-won-later.md) knew a restore by generation 0, which a seed ends.

**The fix.** It knows it by its permit, which stays until a log of that site has opened. The servers name both choices. It costs nothing.

**The test.** `DiskRule.NorDoesOneThatHasSeededAndNeverOpened`.
