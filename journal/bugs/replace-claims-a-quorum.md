# `replace --confirm-off` reported a quorum that had just gone

**Found by** a model tester, on real servers.

**How it showed.** One of three servers was dead, another restarted, and the command ran within about a second. It said "The log has a quorum" and exited with 0
in 3 of 3 runs, and the feed stayed down until it was run again. Once the quorum went while it ran, and it waited 60 s and excused nobody.

**Cause.** The command decided only once whether the log had halted, and took that from a status that can be two seconds old.

**Fix.** A server lists the members [only just after a write has committed](removal-without-a-quorum.md), so `members` and `replace` both see
the quorum as it is. `replace` looks again before each step and after the last, and excuses the named servers whenever there is no quorum.

**Cost.** Both commands take up to 2 s longer in the moment after a quorum has gone.

**Tests.** `JustLostQuorum.IsNotReportedAsAQuorum`, and `test_replace_succeeds_only_with_a_quorum_though_it_has_only_just_gone`.
