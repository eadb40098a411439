# Small bodies of no stated length got 429

**Found by** a model tester, with Node's `http.request`, which sends its bodies in chunks.

**How it showed.** With ten valuations of 23 bytes at once, 85 of 400 got 429.

**Cause.** The daemon has room for 256 MiB of bodies, and set aside the largest allowed, 16 or 64 MiB, for each that stated no length. A WebSocket took 16 MiB too.

**Fix.** Such a body counts for what has come of it, after each read of at most 64 KiB. The bound is the same.

**What failed on the way.** With the first fix, a model tester's 1,900 chunked uploads of 600 kB took the daemon to 1,408 MiB. The parser was eager, and went on reading
without a count for as long as each read ended with a chunk. Also, strings that grew side by side took twice their size. Keeping the bytes in small blocks mended
only that second cause, and left 1,191 MiB. With both mended the peak is 435 MiB, which includes up to 65 kB of buffer for each connection.

**Cost.** A large body may now be refused part of the way through, and is copied once more when it is whole.

**Tests.** `test_a_chunked_body_counts_for_what_has_come_of_it` and `test_a_web_socket_takes_the_body_that_a_post_does_and_counts_for_what_has_come`,
and `test_bodies_of_no_stated_length_keep_near_their_bound`.
