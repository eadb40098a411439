# A second split of one day passed under the first one's name, and the advice on two splits went in circles

**Found by** the project's own expected failure, and by a model tester who followed the messages about two shares that split on one day.

**Cause.** A split was named by its day alone, and each line's advice knew nothing of the others. Only the first item of `--as-of` could be a date, and any other text was ignored.

**Fix.** A bare day's name includes the previous close, which every split adjusts. The advice is made once for all lines. Every item is parsed, and refused if it is neither a date nor a name.

**Cost.** With no previous close, a position stays unvalued until its split's bare day is over.

**Test.** `Profits.ASecondSplitOfOneDayIsNoticed`, `OneAdviceLetsEverySplitIn` and `EveryItemOfTheDateCounts`.
