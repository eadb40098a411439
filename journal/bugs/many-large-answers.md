# Many large answers at once had no bound in the daemon

**Found by** a model, reading the fix of [the pinned ranges](pinned-range-unbounded.md). Each answer may take three times the cache, 1,500 calls may be open,
and the daemon holds each reply until its client has taken it.

**Fix.** The daemon counts each answer of over 64 KiB from the moment that the library gives it until it has been sent, for reads, scans and watches.
While those take 256 MiB, a further one gets 429, which asks for a retry. A program that uses the library holds its own answers, and decides how many.

**Cost.** Slow clients with large answers can get others' large reads and watches refused. The count is that of an answer's values, and its JSON may be a few times that.
An answer is made before it is counted, so each refusal still takes its memory for a moment.

**Test.** `Routes.LargeAnswersThatClientsHaveNotTakenShareOneBound`.
