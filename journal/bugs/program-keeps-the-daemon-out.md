# A program kept the first daemon out of its state folder

**Found by** a model tester, in the manual, which stated it as a limit.

**Cause.** A program ran a terminal that could give way only if a daemon had served the folder before. Otherwise its calls went straight to its own core.

**Fix.** Such a program looks for a daemon's claim once a second. It then ends its terminal, and makes its open calls and watches again, attached. Its snapshots abort,
unless they [can begin again](giving-way-to-a-daemon.md).

**What failed on the way.** In a program with eight busy threads, two to four calls raised `Cancelled` at each change, since their last check asked the terminal that had
ended. Such an answer now lapses, and is asked for again.

**What is left.** A paused program still keeps the folder, and the daemon gives up after 10 s. If the daemon took it by force, the program could wake in the middle of a save, and put
an older floor in place of the daemon's. It would also keep any unicast line. The packaged service has a folder of its own.

**Test.** `Daemon.AProgramThatBeganBeforeTheFirstOneGivesItTheFolder`.

`test_a_daemon_starts_on_the_folder_of_a_paused_program` is the expected failure for what is left.
