# `replace --confirm-off` reports a quorum that has just gone

**Open.** A model tester found it on real servers. No fix was tried, and it has no test.

**How it shows.** One of three servers is dead, another restarts, and the command runs within about a second. It said "The log has a quorum" and exited with 0
in 3 of 3 runs, and the feed stayed down until it was run again. Once the quorum went while it ran, and it waited 60 s and excused nobody.

**Cause.** `replace_command.cpp` decides only once whether the log has halted, from the third server's outdated status.
