# A roll that 0.4.0 left unfinished was not ended by running it again

**Found by** a model tester.

**How it showed.** After the upgrade and three whole rolls, totals were still partial.

**Cause.** That release gave a roll a kind that names no source, so no later roll had the same.

**Fix.** A roll ends such a load if the feed has one source. Any other may be another provider's, and is left for `--clear`.

**Cost.** One more request for each roll.

**Test.** `UnfinishedRoll.OfAnEarlierReleaseIsEndedByTheOnlySource`.
