# A loss was shown as a gain

**Found by** two model testers. A cost of £800 was taken for 800 pence, a contract's cost was multiplied by its size again, a minus turned a gain round, and a cost in the account's dollars passed for euros.

**Cause.** A cost was believed unless it was marked with another currency that the code knew.

**Fix.** `valuation/costs.cpp` gives a cost only if its currency, unit and sign are known, and otherwise says why not. See [the design](../known-costs.md).

**Cost.** Some sound files show no gain until their column is given a role that says what it is.

**Test.** `Profits.NeedTheCostsCurrency`, `NeedTheCostsUnit` and `NeedTheCostsSign`.
