# Giving way to a daemon could cancel a transaction, or end a program's answers

**Found by** a model tester, on real processes. All three came with [the fix that lets the first daemon in](program-keeps-the-daemon-out.md), and none was released.

| How it showed | Cause | Fix |
|---|---|---|
| A Python `transact` raised `Cancelled` as the first daemon started, in 2 of 5 changes. | The error passed through the function as a Python exception, which was not caught. | A transaction that fails after the change runs again, attached. |
| `value --at` aborted while it waited for its time, in 2 of 2 runs. | Every snapshot aborted at the change. | One that has given no answer moves to the daemon, if its version is open or is named by its time. |
| A program gave up its terminal for a daemon of 0.5.0, and then said `no_terminal`, in 2 of 2 runs. | It yielded to any claim. | The length of the claim's lock names the daemon's protocol, and the program yields only to its own. |

**Cost.** A daemon of another release cannot start on such a program's folder. A snapshot's read keeps a copy of its query.

**What is left.** By reading, a program that is attached or runs a stand-in still gets no answer if its daemon comes back as another release.

**Tests.** `test_a_transaction_goes_on_when_the_first_daemon_starts_in_its_function`, `test_only_snapshots_that_have_given_no_answer_move_to_the_first_daemon`
and `test_a_program_does_not_give_way_to_a_daemon_of_another_release`.

**Expected failures.** `test_a_program_reads_on_when_its_daemon_comes_back_as_another_release` shows what is left, with a mock of that daemon.
`test_a_snapshot_outlasts_the_first_daemons_start` shows the snapshots that cannot move, since their old values end with the terminal.
