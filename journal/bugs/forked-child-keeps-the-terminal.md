# A forked child keeps its parent's terminal, or hangs on its watch

**Found by** a model tester, in 0.5.0.

**How it showed.** A program that ran the terminal was ended while its `multiprocessing` worker lived. An attached program had no answer in
40 s, and a daemon could not start. Children that dropped an inherited watch hung.

**Cause.** Nothing closes the listening socket, the connections or the folder's lock at a fork. Inherited watches and snapshots are
destroyed as usual, though their threads are gone.

**Fix.** At a fork, the child gets /dev/null in place of the terminal's locks, local sockets and lines. It never ends a watch, a snapshot or a
scan that it has inherited, and their reads are refused before they take any lock.

**What is left.** A descriptor that one thread opens in the very moment of another's fork is still inherited.

**Test.** `test_a_forked_child_keeps_nothing_of_its_dead_parents_terminal`.

`test_a_child_keeps_no_folder_that_a_thread_opened_during_the_fork` is the expected failure for what is left.
