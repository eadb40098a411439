# A program takes the daemon's deleted state folder (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** A program started 0.2 s after the folder was deleted. The daemon still said `saving_floor` over 40 s later, in two runs
of two.

**Cause.** The claim went with the folder, and the daemon retakes it only at its next save. The program finds no claim, and runs a terminal
that never gives way.

**Fix.** None has been tried.

**Test.** There is none yet.
