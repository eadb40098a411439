# A standing valuation stayed complete when the feed's name showed another security

**Found by** a model tester, on real processes.

**How it showed.** A ticker went to another issuer under an open portfolio, or was listed by a tick and named a second later. The total stayed complete, while a fresh valuation of the same file doubted it.

**Cause.** `Market::learn` kept a key's first name, even an empty one.

**Fix.** A changed name makes the key a new one, as a changed currency does, so the file is checked again.

**What is left.** Prices never wait for names in a watch. While the names' group has a gap, the last name that was heard stands.

**Cost.** The file is read again whenever a held instrument is renamed, and its price is judged afresh then.

**Test.** `Checks.ANameThatChangesWhileItIsWatchedIsCheckedAgain`.
