# Recoding took memory without bound

**Found by** a model tester. With 4 KB of much the same text in each record, an idle daemon went from 22 MB to over 179 while its
cache held 1.6 MB.

**Cause.** A batch was bounded by its coded bytes, and all its pages were decoded at once.

**Fix.** `PageEditor` counts the text that it holds, as pages are decoded and as edits lengthen them. Past 4 MiB it leaves pages out,
though never its first, and a later batch takes them. A page that is left out keeps its old version. Nothing tells a page's decoded size
beforehand, so pages with text are decoded one at a time. The edits that wait for a page are bounded in bytes too.

**Cost.** Pages with text are no longer decoded side by side, and a market of long texts needs more passes over the ring. Neither was timed.

**Test.** `RecodingMemory.IsBoundedHoweverWellThePagesAreCompressed`. One job took 117 MB before, and the test allows 24.
