# The end of a word is taken for another country's dollar

**Found by** a model tester, on real processes.

**How it showed.** `Cash IRA$` of `$500`, among shares in US dollars, is guessed to be 500 AUD, and is confirmed without a question. Release 0.5.0 took it for 500 USD.

**Cause.** `currency_named_in` finds `A$`, `C$` and `R$` inside any word.

**Fix.** None has been tried. The bug is open.

**Test.** `Evidence.TheEndOfAWordNamesNoDollar`, an expected failure.
