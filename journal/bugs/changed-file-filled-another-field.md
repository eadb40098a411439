# A file that gained or lost a column filled the wrong field

**Found by** a model tester, on real processes.

**How it showed.** A provider's `Close`, which its source ignored or put in another field, overwrote the feed's close with
status 0.

**Cause.** The file then passed for a correction. The check against sources excused one with a further column, and an ignored
column in a narrower one.

**Fix.** Both excuses are gone. A correction whose header disagrees with `--columns` is refused too.

**Cost.** A correction that shares such a header and the key column with a source needs `--columns`.

**Test.** `Corrections.AreNotMadeOfAFileThatGainedOrLostAColumn`.
