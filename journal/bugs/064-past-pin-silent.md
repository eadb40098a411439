# An answer at a past time left out silent publishers

Found by a model tester. With 60 silent publishers, 8 of 12 answers at a time just past named none, and had no
`(others)`.

**Cause.** A pin at a past time took its commit from the ring, which holds headings as they aired, with one part of the
list each.

**Fix.** The pin replays the ring's headings up to its version, once from the list at the head and once from nothing. It
takes the first if the digest agrees, and otherwise the second, which ends in `(others)` unless it is exact. Keeping a
list for each version was rejected, since publishers who come and go would make that grow without bound.

**Cost.** One pass over the ring's headings for such a pin, and only while the list airs in parts.

**Test.** `OwnVersion.APastTimeHasEverySilentPublisherOfAListThatAirsInParts` and
`APastTimeSaysThatThereAreOthersWhileTheirListIsStillAiring`.
