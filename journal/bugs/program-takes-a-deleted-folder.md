# A program takes the daemon's deleted state folder

**Found by** a model tester, in 0.5.0.

**How it showed.** A program started 0.2 s after the folder was deleted. The daemon still said `saving_floor` over 40 s later, in two runs
of two.

**Cause.** The claim went with the folder, and the daemon retakes it only at its next save. The program finds no claim, and runs a terminal
that never gives way.

**Fix.** A daemon also listens on an abstract socket that is named for its folder's path. A program that names the folder attaches there, and
one that wants a terminal of its own is refused. As for the machine's socket, only a trusted user's counts.

**Test.** `Daemon.KeepsItsFolderFromAProgramThatStartsJustAfterThatWasDeleted`.
