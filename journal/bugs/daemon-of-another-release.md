# A program got no answer beside its user's daemon of another release

**Found by** a model tester, on real processes.

**How it showed.** One user ran the daemon of 0.5.0 and a Python program of the next release, both on the default state
folder. After 45 s the program's read failed with "no terminal of this feed runs on this machine". It was the same with
the releases the other way round. The program answered beside a daemon of its own release, or one with another state
folder.

**Cause.** A door's name has the digest of the protocol, and the daemon's claim does not. So the program finds no door,
but `is_claimed_by_daemon` makes it wait for one without end.

**Fix.** A program that finds another release listening in its folder uses a folder inside it, which is named for its own protocol.

**What is left.** That terminal has a floor of its own. A program of 0.5.0 still waits beside a later daemon.

**Test.** `test_a_program_reads_beside_its_users_daemon_of_another_release`.
