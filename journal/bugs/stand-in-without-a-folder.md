# A watch ended because its program could not stand in for the daemon

**Found by** a model tester, on real processes.

**How it showed.** A program that could not make a state folder watched through the daemon, which was away for 35 s. In
two runs of two its loop ended with `Refused`. With an absence of 20 s the watch went on.

**Cause.** `Attachment::consider_taking_over` turned the failure to start a terminal into `Refused`, though the daemon
may yet return.

**Fix.** The program stays stale with the cause `no_terminal`, and the reason says why it cannot run one.

**Test.** `test_a_watch_waits_for_the_daemon_though_its_program_can_make_no_folder` in
`tests/end_to_end/test_known_client_faults.py`.
