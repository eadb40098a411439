# A split that was dated in the future was said to have happened

**Found by** a model tester. A file gave an ex-date three days ahead, and the message's advice let 200 shares in at the old price.

**Cause.** A name was accepted for any date.

**Fix.** A split that has not begun cannot be named, and the message says that it is still to come.

**Cost.** A split that is published on the evening before stops its position until its day begins.

**Test.** `Profits.ASplitThatIsNotOverIsNamedAndCoversNoOther`.
