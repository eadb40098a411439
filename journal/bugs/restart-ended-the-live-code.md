# A restart replaced the live code with pages

**Found by** a model developer, [on a market of about two caches](../maker-of-packets.md).

**Cause.** A sender that had not overheard the table judged by the bounds for entering the code, which are stricter than those for staying.

**Fix.** If the last sender's bookmark names a table, the first review uses the bounds for staying. The original runs on real processes were not repeated.

**Test.** `LiveCodeChoice.StandsAfterARestartThoughTheMarketIsTooSmallToEnterIt`.
