# A report that had arrived was refused at a change of the signing key

**Found by** the simulation, in one of 600 fresh seeds: an answer at version 173 after report 174 had been heard.

**Cause.** A terminal holds reports for a moment, so that one check of a signature does for several. A manifest under a new key retires the old one, so the held reports
are taken first. That was not done for a manifest that sums had rebuilt. The terminal then had a needless gap. No value was wrong.

**Fix.** Both kinds of manifest take the same way. That costs nothing.

**Test.** `Seals.ThatAreHeldAreTakenBeforeAMendedManifestRetiresTheirKey`.
