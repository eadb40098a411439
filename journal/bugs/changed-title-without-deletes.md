# A changed title went unread if the roll deleted nothing

**Found by** a model tester, on real processes, in the first form of [the comparison with earlier files](../roll-doubts.md).

**How it showed.** Prices under `Prices in CAD` replaced those under `Prices in USD`, and `TEST DATA` replaced `PRODUCTION`. A file with 4% of its
prices in pence passed too.

**Cause.** The lines were compared only before deletes, few currencies were known, and a change of unit needed 5% of a column.

**Fix.** A roll that changes values is refused if a usual line has given way to an unknown one. Any load knows more currencies, and a few
values are enough if they are over ten times those that moved otherwise.

**What stays.** A plain load's title is read only for units, since corrections and additions have titles of their own.

**Test.** `test_a_changed_title_stops_a_roll_that_deletes_nothing`.
