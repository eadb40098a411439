# A conversion to pence gives two totals (open)

**Found by** a model, in [unreleased work](../unreleased-work.md).

**How it showed.** Holdings of 500 `GBp` and 500 `GBX`, converted to `GBX`, gave two totals of 500 and named no problem.

**Cause.** The two spellings count as one currency, so neither is converted, but totals are kept by spelling.

**Fix.** None has been tried.

**Test.** `Valuing.ConvertsBothSpellingsOfPenceToOneTotal` is an expected failure.
