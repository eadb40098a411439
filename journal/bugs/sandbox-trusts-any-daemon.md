# A program in a user namespace attached to any user's daemon

**Found by** a model tester, on real processes.

**Cause.** The kernel shows every user without a mapping as 65534. The packaged service's user and a stranger then looked the same.

**Fix.** A program trusts no daemon of that user, unless its namespace maps every user.

**Cost.** A sandboxed program runs its own terminal, unless the daemon's user is mapped or it names the daemon's state folder.

**A daemon in such a namespace** gave all unmapped users one folder of layouts, so one's confirmation could change another's total. It now saves
and reads none for them. They still share one user's allowance. Two such users look like one, and a process is no measure, since a user can start any number.

**Tests.** `test_a_program_in_a_sandbox_trusts_no_daemon_whose_user_it_cannot_tell` and `test_a_daemon_in_a_sandbox_saves_no_layout_for_a_user_that_it_cannot_tell`.

`test_a_daemon_in_a_sandbox_gives_each_user_an_allowance` is the expected failure for the allowance.
