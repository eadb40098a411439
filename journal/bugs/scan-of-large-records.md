# A whole scan of large records was refused in a small cache

**Found by** a model tester, on real processes.

**How it showed.** A feed of 2,000 records of 8 KB planned for caches of 4 MB. A lone `scan_all` was refused before its
first piece in four tries of four. As many bytes in records of 200 were scanned whole, and so were 156 MB in records of
12 KB with the default cache.

**Cause.** By the code, `OpenReads::check_size` bounds a piece by its count of records. One that waits for the air then
collects more bytes than reads may hold.

**Fix.** Where another read would be refused for want of room, a piece goes on with fewer keys, and keeps what it has collected of those.

**What is left.** Each piece waits for the air, so a scan of many caches still outlasts its snapshot.

**Test.** `test_a_scan_of_large_records_begins_in_a_small_cache`.
