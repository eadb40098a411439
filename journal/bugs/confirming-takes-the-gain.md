# Confirming one file took the gain from every file with the standard headers

**Found by** two model testers, with two lots of one share and with a short's negative cost.

**Cause.** Only the standard format gave those headers their meaning. A proposed layout left it out, and then came before the standard format for every portfolio.

**Fix.** A proposal starts from the standard meaning, and a layout that another portfolio confirmed gets it back when it is read. A short's negative cost is now standard. Admitting every negative cost was tried first, and two sample files caught it, since beside a long the minus may mark a short.

**Test.** `Portfolios.NoneTakesTheGainOfTheStandardFormatFromAnother`.
