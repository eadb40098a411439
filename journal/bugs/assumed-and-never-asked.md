# A title, a word in every row or another company's name passed with no question

**Found by** model testers.

**How it showed.** `Leerverkäufe` above the header, or `Blankad` in every row, was only listed as an assumption, so a confirmation made longs of
shorts. Telus under `T` was valued as AT&T with no step, since their prices are within 25%.

**Cause.** Only titles among the holdings and columns whose words differ were questions. A near price excused the name.

**Fix.** Every title above a holding and every new word is a question, except for a currency, a known word for a long, and a note of over 80 bytes.
A new name is always held against the feed's, which it may shorten or spell without accents.

**What failed on the way.** At first either name's first word could stand anywhere in the other, so a tester's American Airlines passed for Anglo American.

**Cost.** With the other changes of the same time, 465 of the 688 ordinary files have an open question, against 384. As before, 683 give their number at
first try, and 50 are complete. A download with names is unconfirmed until the feed's have aired.

**Test.** `Evidence.ATitleAboveTheHeaderIsAskedAbout`, `AWordThatEveryRowHasOrThatComesLaterIsAskedAbout` and `ANearPriceSettlesNoName`.
