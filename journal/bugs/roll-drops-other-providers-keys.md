# A roll marked or deleted keys that were another provider's

**Found by** model testers. The last row was in the project's own manual.

| How it showed | Cause | Fix |
|---|---|---|
| After the upgrade from 0.4.0, an unchanged roll of `EQ:` keys deleted every `FX:` key. | The two had been rolled with `--prefix` as one series. A source adopted it whole, and the upgrade threw the noted prefixes away. | The state keeps those prefixes, and each is adopted by itself with `KESTREL.LOAD ADOPT`. The manual no longer advises `grace_days = 0`. |
| A feed was created from one file of both, and a roll of `EQ:` marked the keys of a publisher that is limited to `FX:`. | The first source lists its whole file, and 0.5.0 had dropped the guard for others' prefixes. | A roll keeps the keys under such a prefix unless its file uses it. |
| After a rebuild from an export, a roll marked the keys that programs had listed. | The same source listed the whole export. | Only an export's marked keys are the source's. |
| With those fixes, a refusal advised `--trust-file` for a missing line break, and the roll then dropped the other publisher's keys. | That option also overruled the guard. | It does not. |

**Cost.** A series with prefixes is adopted key by key, which takes several batches on a large market.
`kestrel load` needs servers of this release.

**What is left.** A checkpoint that 0.5.0 wrote has no prefixes. An export without its columns `dropped_on` and `present` passes for a provider's file. A file that wrongly lacks a key
for its whole grace is byte for byte one that delists it, so no program can tell them apart.

These fixes had [faults of their own](ownership-after-the-first-fixes.md).

**Tests.** `Upgrade.ASeriesThatWasRolledByPrefixIsAdoptedInParts`, `FirstFile.KeysUnderAnotherProvidersPrefixStayEvenOnceItIsGone` and `test_roll_ownership.py`.
