# A pause right after a reply hid the wait of a closed connection's write

**Found by** `test_so_is_one_that_waited_in_the_socket_of_a_paused_server`, in 2 of 3 runs at a load of 90 on 32 cores.

**How it showed.** A write that had waited 0.5 s in the socket of a paused server, with its close behind it, committed.

**Cause.** The server noted the time of a reply when the sending's completion ran. The reply wakes the publisher, which on a busy machine takes
the server's core. So the pause fell between the sending and its completion, and the reply seemed to have gone out after the pause.

**Reproduced** with the test and the server on one core, and the server in `SCHED_IDLE`: 5 of 10 writes committed, with every thread stopped.
With equal priorities, 0 of 15.

**Fix.** The time is noted before the sending. Then 0 of 10 committed. The tests also wait until a paused server has really stopped.

**Test.** `DatedSocketTest.ButOnlyUntilItsSendingIfTheServerPausesBeforeTheCompletion` holds the completion back, and so needs no busy machine.
