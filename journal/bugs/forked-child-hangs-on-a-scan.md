# A forked child hung on some of what it inherits

**Found by** a model tester, on real processes, after [the first fix](forked-child-keeps-the-terminal.md).

**How it showed.** A program forked beside busy threads. Of 14 children, 8 hung on an inherited scan or a watch's `fileno`, where they should have been refused.
Without those calls, 1 of 30 hung in `fields`.

**Cause.** `Scan::next` waits for a thread that the child lacks. `Watch::descriptor` and `Terminal::feed` take a lock before they check the process.

**Fix.** These calls check the process first, as do a snapshot's read, the status and the events.

**Test.** `test_a_forked_child_is_refused_and_leaves_its_parent_the_terminal_and_the_folder`.
