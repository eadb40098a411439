# A running server does not notice damage to its promise file

**Open.** A model tester saw it in two random runs, with no script of its own and no control. No fix was tried, and it has no test.

**How it shows.** The feed says that it is healthy while damage adds up. At the next seed [each such disk counts as a lost log](damaged-promise.md), although
its log is sound. The runs ended with the advice to run `kestrel recover`, with three of five and two of three disks damaged. That is more than P6 assumes.

**Cause.** The damage counts only when the supervisor surveys its disk. Nothing reports or rewrites the file while the server runs.
