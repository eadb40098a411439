# Commands could not find a daemon behind an old announcement

**Found by** a model tester. After a restart on a full disk, or once the state folder had been replaced by its copy, `read` and `value` said that the folder was in use.

**Cause.** The daemon announced itself again only if its file was missing. Commands ask whether the file is locked, and an old or copied one is not.

**Fix.** Both ask the same question.

**Test.** `test_a_daemon_announces_itself_over_a_file_that_nobody_holds`.
