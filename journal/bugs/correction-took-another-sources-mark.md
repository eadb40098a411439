# A correction cleared a true zero

**Found by** a model tester, on real processes.

**How it showed.** One source wrote 0 for no change and another did not. A correction's 0.00 cleared the field. Release 0.5.0
stored it.

**Cause.** An unreleased fix gave a correction the marks of all sources together.

**Fix.** It takes the marks that all sources of the field share, and refuses a cell that is a mark in only some.

**Cost.** Such a correction needs `--no-value` or `--trust-file`.

**Test.** `Corrections.TakeNoMarkThatOnlySomeSourcesHave`.
