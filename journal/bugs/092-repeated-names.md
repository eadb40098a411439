# A read that repeated a field or a key took gigabytes

Found by a model tester. One HTTP read that named a field 5,000 times, or a record of 16 KB 99,000 times, took the
daemon past 3 GB.

**Cause.** Reads were admitted by their count of records. Nothing counted an answer's cells or bytes, which wide or
compressible records also multiply.

**Fix.** A read may name 1,024 fields. An answer's cells and text are counted as it is made, and past three times the
cache, or 64 MB if that is more, the read is refused. So is a read whose decoded copies pass that. A piece of a scan
ends there instead.

**Cost.** A larger answer must be read in parts of one snapshot. The bound is for each answer, and not for all that
callers hold.

**Test.** The tests of `AnswerSize`.
