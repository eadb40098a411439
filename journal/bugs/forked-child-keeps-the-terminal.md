# A forked child keeps its parent's terminal, or hangs on its watch (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** A program that ran the terminal was ended while its `multiprocessing` worker lived. An attached program had no answer in
40 s, and a daemon could not start. Children that dropped an inherited watch hung.

**Cause.** Nothing closes the listening socket, the connections or the folder's lock at a fork. Inherited watches and snapshots are
destroyed as usual, though their threads are gone.

**Fix.** None has been tried.

**Test.** There is none yet.
