# A daemon that could not start ended a program's terminal

**Found by** a model tester, on real processes.

**How it showed.** A daemon was started every second on a port that was taken. A program that ran the terminal in its state folder said `tuning_in` throughout, in 4 of 4 runs.

**Cause.** The daemon claimed the folder before it took its addresses, and a program gives its terminal up for any claim.

**Fix.** The daemon first tries each of its addresses and its certificate. It binds without listening, so no client is let in and then cut off.

**Cost.** A second daemon on the same port and folder is now told about the port first. A port that is taken in the moment between the try and the start still ends the program's terminal once.

**What is left.** Each address is tried alone, so `127.0.0.1` and `0.0.0.0` on one port both pass, as a model tester found.
`test_a_daemon_whose_addresses_overlap_leaves_a_program_its_terminal` is its expected failure. No fix was tried.

**Test.** `test_a_daemon_that_cannot_serve_leaves_a_program_its_terminal`.
