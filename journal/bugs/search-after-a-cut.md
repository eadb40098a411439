# A search with two conditions left out a match, with no fault

**Found by** a model tester, with a full cache and three writes to one record.

**Cause.** The sieve judged a record's consecutive edits together, across versions. A cut had dropped the second write and kept the first, so an old value ruled the record out.

**Fix.** Edits are judged together only within one whole report. Judging each version by itself was not enough: a cut report may keep an edit of one
group whose successor is dropped, while another group's edit beside it is what made the record match. So each edit of a cut report is judged alone.

**Cost.** A few more candidates, which the cached pages then rule out.

**Test.** `SieveAndCuts.AnEditWhoseSuccessorWasCutRulesNothingOut`. With the fix taken out, 80 seeds of the simulation did not find it.
