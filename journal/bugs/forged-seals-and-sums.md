# Forged seals and sums had no bound on their cost

**Found by** a model reviewer of 0.5.0, from its tests.

**How it showed.** One forged sum lost a block that the true ones could have mended. Each forged seal cost a signature check, however many came.

**Cause.** Nothing vouches for a sum, so a false solution made the receiver forget them all. Each seal has its own signature.

**Fix.** The receiver keeps the last five sums while anything is unsolved, and after a false solution leaves out each in turn.
A checker spends at most 5,000 failed checks a second.

**Cost.** Up to five packets of memory for each flow. A true seal looks like a false one until it is checked, so a flood beyond that rate loses true ones too.
Two forged sums among five can still lose a block that lacks a seal. Neither makes an answer wrong.

**Tests.** `Seals.AreMendedThoughASumIsForged` and `Seals.ThatAreForgedCostABoundedNumberOfChecks`. `Seals.AreMendedThoughTwoSumsAreForged` is a strict expected failure.
