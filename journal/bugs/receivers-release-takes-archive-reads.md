# Once the receiver's release had come from the air, the whole program could not read an archive

**Found by** a model tester (`parcels` 16).

**Cause.** Every `read` and `value` was handed to the installed release, so that it could attach to the daemon.

**Fix.** A read of an archive stays with the program that was run.

**Test.** `test_no_release_runs_that_another_user_could_have_written`.
