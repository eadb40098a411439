# A lossy line spoilt a perfect one that was behind it

**Found by** a model tester. One line lost half of its packets, and the other lost none but was 1 s later. The terminal abandoned over
20 gaps in 40 s, and reads took 17 s or timed out.

**Cause.** The quicker line's later packets showed each hole a second before the slower line could fill it. Repair waited 500 ms.

**Options.**

| | Outcome |
|---|---|
| Wait longer before giving up | Not built. The terminal would know of a missed version nearly all the time, and so be stale. Pages' repair has the same fault. |
| Always delay the quicker line | Not built. Every answer would be as old as the slower line, in good weather too. |
| Delay it only while it loses much | Chosen. |

**Fix.** `LineAligner` matches the report packets of the two lines, which gives their skew and the quicker line's loss. While that is over
8%, and for 30 s after, the quicker line's packets wait for the skew. Lines over 4 s apart are not matched.

**On the way.** The first fix dropped what passed 3 MB. A second model tester showed that a good line's pages were then lost
at 40 Mbit/s, and reads took 11 to 18 s in place of 1. Now an overflow passes everything on, and nothing is held for 30 s.

That left the fault wherever the skew was over 0.6 s at 40 Mbit/s, so the bound is now 22 MB, which is the 4 s that are matched.

A third tester found two faults of the hold. It began with a silence of one skew, so a fade of 1 s that had been repaired cost up to 4 s more without an answer.
The delay now grows by three quarters of a second each second, so lines take up to 5 s longer to come level. And once the slower line fell over 4 s behind, its copies
counted as the quicker's loss, which held that back for good. Now the skew is forgotten when both lines carry packets and none match.

A fourth found a silence of 2.5 s after the slower line had faded during a hold. Its first packets matched none, so the skew was forgotten, and the next match
brought the whole delay back at once. Now the delay grows from nothing whenever the skew is learnt anew (`SkewedLines.ResumeAHoldWithoutASilenceAfterTheSlowerHasFaded`).

**Cost.** Answers are older by the skew meanwhile, and say so. Up to 22 MB of packets wait, outside the cache, and a terminal with two
lines hashes each report packet. The loss shows only when the slower line reaches it, so a gap may still be abandoned as it begins.

**Tests.** `SkewedLines.*`.
