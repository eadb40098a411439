# The restored feed confirmed a change that the restore had undone

**Found by** a model tester, on real processes.

**How it showed.** A `publisher remove` that overlapped a restore succeeded, and the credential went on writing.

**Cause.** The command asked whether all was saved, tried again through the restore, and took the new history's yes.

**Fix.** The answer names its origin. A change of publishers, seats or schema fails unless that is the same before and after.

**Tests.** `test_a_change_that_a_restore_has_overtaken_is_not_confirmed`. It holds the command before its commit, and not after as the tester did.
