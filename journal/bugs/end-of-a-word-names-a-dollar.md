# The end of a word was taken for another country's dollar

**Found by** a model tester, on real processes.

**How it showed.** `Cash IRA$` of `$500`, among shares in US dollars, was guessed to be 500 AUD, and was confirmed without a question. Release 0.5.0 took it for 500 USD.

**Cause.** `currency_named_in` found `A$`, `C$` and `R$` inside any word.

**Fix.** A sign that starts with a letter counts only at the start of a word.

**Cost.** `CashA$` names no particular dollar.

**Test.** `Evidence.TheEndOfAWordNamesNoDollar`.
