# A rebuild to a timestamp refused ISO dates, and turned 20270225 into 1970

**Found by** a model tester, who changed a field of text and one of whole numbers to `timestamp`.

**Cause.** The rebuild had a reading of its own, which knew only nanoseconds.

**Fix.** It reads each value as a publisher's is read, and so takes and refuses the same spellings.

**Test.** `Successor.ReadsTimesAsAPublishersAreRead`.
