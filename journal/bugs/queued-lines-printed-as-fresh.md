# A watch through a daemon printed old totals as fresh

A model tester stopped `value --watch` for 25 s. It then printed every line that had queued in its socket, each as 11 ms old. A line's age was
that of its making. Each live line of a stream now has `sent_ns`, on the machine's boot clock. The command adds the wait to the age, and skips
a line that waited over a second. We chose that over the page's acknowledgements, which need a WebSocket, since any local reader can use it.
The cost is that the command refuses to watch through an older daemon.

Test: `test_a_stopped_command_does_not_print_what_queued_up_as_fresh`.
