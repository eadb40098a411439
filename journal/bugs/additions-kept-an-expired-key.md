# An old key among a day's additions never expired

**Found by** a model tester, on real processes.

**How it showed.** After a plain load of two new keys and an old one, or of one of each that was run twice, no roll deleted the old key.

**Cause.** Since c7e543e4 such a load's series lists the old key too. The next roll took up that series' keys that its file had, but left it those that it dropped.

**Fix and cost.** A roll drops its own keys for the additions that it takes up, too. An unnamed source with the same columns that has never rolled, and half of whose
keys the roll has, therefore keeps none of the roll's keys from expiring.

**Test.** `test_an_old_key_among_a_days_additions_expires`.
