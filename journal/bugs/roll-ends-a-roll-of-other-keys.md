# A roll ends an unfinished roll of keys that it leaves alone

**Found by** a model tester, on real processes.

**Promise.** Until a load in parts has ended, every answer that may mix old and new records says so (docs/loading.md).

**How it showed.** One source has 3,000 keys under `EQ:` and 3,000 under `FX:`. A publisher that is limited to `FX:` is killed during its roll. One with
unlimited rights then rolls a file of only the `EQ:` keys, and keeps the others. No load was unfinished afterwards, and a valuation of two `FX:` keys gave a
complete total of one new price and one old one. Without the second roll it was partial, and so it was in 0.5.0 with it.

The same happens after an upgrade from 0.4.0, if two sources' files have one name. The roll of `a/p.csv` ended the unfinished roll of `b/p.csv`, whose keys it does not list.

**Cause.** A roll's kind is made of its source and columns alone, and `attempt` clears every load of that kind. But a roll now passes over other publishers' prefixes.
`is_same_old_roll` goes by the file's name.

**Fix.** A limited publisher's roll has a kind of its own, which no roll ends that passes over another publisher's keys. A file's name no longer counts.

**Cost.** In a feed of several sources, a roll that 0.4.0 left unfinished needs `--clear` once it has been run again.

**Test.** `test_a_roll_leaves_another_publishers_roll_unfinished`.
