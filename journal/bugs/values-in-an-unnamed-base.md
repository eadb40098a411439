# Values in a base currency left ordinary sheets partial

**Found by** a model tester, on real processes.

**How it showed.** Rupees under `Value (base)` gave no total, with one line in each currency. A value of `$2380` for a share
in euros is doubted too. Release 0.5.0 valued both.

**Cause.** An unreleased check on a lone line's rate took an unnamed base for a dollar.

**Fix.** Lines in two currencies bear each other out. The second doubt stays, since that line may be the company's listing in
dollars.

**Cost.** Such a column must be chosen as `converted value`.

**Test.** `Evidence.TwoCurrenciesBearOutAnUnnamedBase`, and `AStandardFileThatReadsTwoWaysIsNotComplete` for the doubt.
