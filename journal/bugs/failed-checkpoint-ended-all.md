# One failed checkpoint ended all later ones, silently

**Found by** a model's review of the code.

**Cause.** The writer caught only `std::system_error`. After anything else, such as `std::bad_alloc`, it stayed busy for
ever, and the log was never trimmed.

**Fix.** Every failure is a warning, and the next checkpoint is tried when it is due. That costs nothing.

**Test.** `Checkpointer.ReportsAnyFailureAndWritesTheNext`.
