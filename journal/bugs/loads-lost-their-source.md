# A correction or a new draft lost its source's meanings

**Found by** a model tester, on real processes.

**How it showed.** A provider's reordered file loaded as a correction: its mark for no price became a price, and 10:00 UTC became 15:30. `1.025` was
stored for 1025. A draft with `--columns` dropped the marks. Two columns of currencies or multipliers were drafted as none.

**Cause.** A correction knew only the schema's remembered options. `--columns` skipped the copying of earlier columns. Several candidates were treated as none.

**Fix.** A correction takes the meanings of its fields' sources, and is refused where a column or a number reads two ways. A named column keeps
what was declared for its field. Several candidates mean that no rules are proposed.

**Cost.** Some corrections need `--decimal-mark` or `--utc-offset`, and some schemas need their rules written by hand.

**Test.** `Corrections.*`, `Draft.KeepsEachFieldsMarksWhenTheColumnsAreNamed` and `ProposesNoRulesIfTwoColumnsSuitOne`.
