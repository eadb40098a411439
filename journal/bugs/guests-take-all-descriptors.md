# Attached programs took every descriptor of their host

**Found by** a model tester, on real processes.

**How it showed.** A program with a limit of 1,024 descriptors and 30 open files ran the terminal. Another began 1,200
reads in a fade. In two runs of two the first could no longer open a file, and ended. With 500 reads it was not
disturbed.

**Cause.** Each waiting call has a connection. `Doorman::admit` takes up to 1,000 from one user, whatever the process's
limit.

**Fix.** Guests get at most half of the process's limit.

**Cost.** A call beyond that says `no_terminal` until a connection is free.

**Test.** `test_guests_leave_their_host_some_descriptors`.
