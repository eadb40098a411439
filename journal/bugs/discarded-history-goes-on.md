# Two servers went on with a history that a restore had discarded

**Found by** a model tester, on real processes.

**How it showed.** All three servers were stopped, and a restore on one, with the others confirmed off, reported success. The other two started first and went on. A publisher that the restore had removed wrote again.

**Cause.** The restore counted on their waiting for the third, as they did before they had memories. Three of five could always go on without the rest.

**Fix.** Nothing that one server stores can stop a majority that never hears it. So a restore or a recovery is refused while a majority is off, and asks for them to be started, if only with empty disks.
The feed could not run without them anyway. Two of three that are on this very machine need not start, since the command touches their marks, and without memories they wait. A rehearsal is exempt.

That was wrong for two sites, as a model tester showed: the smaller could no longer restore once the larger was lost. It now may, if it has gone on alone or has no log, and is told to empty the other site's disks.
The same tester put back the volume of a stopped server after a restore there, and its memory proved it. A restore now touches that server's mark too.

**Not chosen.** Dropping the memory at a planned stop would have passed the tester's story, and left the same fault after crashes.

**Left.** A restore on empty disks cannot count servers that were added after its backup. After `survive`, the lost site can still go on by itself unless its disks are emptied, as the command says. Servers in containers that share this machine's addresses but not its `/dev/shm` pass for local ones.

**Tests.** `test_two_servers_that_a_restore_did_not_reach_wait_for_the_third` and `test_a_restore_is_refused_while_a_majority_that_could_go_on_is_off`. Neither the simulation nor the model has restores.
