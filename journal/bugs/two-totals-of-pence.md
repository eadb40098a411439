# A conversion to pence gave two totals

**Found by** a model, in [unreleased work](../unreleased-work.md).

**How it showed.** Holdings of 500 `GBp` and 500 `GBX`, converted to `GBX`, gave two totals of 500 and named no problem.

**Cause.** The two spellings count as one currency, so neither is converted, but totals are kept by spelling.

**Fix.** Both go into the total under the spelling that was asked for.

**Test.** `Valuing.ConvertsBothSpellingsOfPenceToOneTotal`.
