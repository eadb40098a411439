# A server's memory grows over its first restores (open)

**Found by** our own measurements of 0.5.0.

**How it showed.** Over seven restores of 500,000 records, a lone server grew from 202 to 475 MB.

**Cause.** Nothing leaks: with one arena of the allocator it stayed under 118 MB. The threads of each start use other arenas than the last did.

**What was tried.** The server now trims its heap between starts. It then levelled off at about 345 MB, in one run. One arena for all threads was not timed.

**Test.** There is none.
