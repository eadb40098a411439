# One of two commands that named the same time got no answer

**Found by** a model tester, on real processes.

**How it showed.** With no daemon, two `kestrel value --at` commands waited for the same time. The first had one holding
and the second 499. In four runs of four the second exited with 1, and "the terminal that held the snapshot has ended".
With equal files one failed in one run of three, and beside a daemon in none of three. The time has then passed, so the
command cannot be run again.

**Cause.** The second command attaches to the terminal of the first, which ends it as soon as it has printed its own
answer. The second's snapshot goes with it.

**Fix.** After it has printed, a command keeps its terminal while another program has a snapshot there whose time has come, or comes within 10 s.

**Cost.** Its exit can wait for as long as such a snapshot lasts. A program's `close` does not wait.

**Test.** `test_two_commands_value_at_one_time_without_a_daemon`.

`Guests.KeepTheirSnapshotsWhenAProgramThatHostsEnds` is the expected failure for a program's `close`.
