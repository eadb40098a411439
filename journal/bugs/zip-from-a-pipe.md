# A sound zip that was written to a pipe was called cut short

**Found by** a model tester, as a lead. It was then shown with Python's `zipfile`, in bzip2 and in LZMA.

**Cause.** Such a zip has its members' sizes only at its end, and libarchive was given the file as a stream.

**Fix.** A zip is held in memory, where libarchive can read its directory.

**Cost.** The packed file's size in memory, beside its records.

**Test.** `test_a_zip_that_was_written_to_a_pipe_is_read_only_if_it_is_whole`.
