# A program in a user namespace attached to any user's daemon

**Found by** a model tester, on real processes.

**Cause.** The kernel shows every user without a mapping as 65534. The packaged service's user and a stranger then looked the same.

**Fix.** A program trusts no daemon of that user, unless its namespace maps every user.

**Cost.** A sandboxed program runs its own terminal, unless the daemon's user is mapped or it names the daemon's state folder.

**Not tried.** A daemon that is itself in such a namespace gives all unmapped users one allowance and one folder of layouts.

**Test.** `test_a_program_in_a_sandbox_trusts_no_daemon_whose_user_it_cannot_tell`.
