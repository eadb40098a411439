# A write that had waited at a paused server was committed over a later one

**Found by** `test_what_waited_at_a_paused_server_neither_commits_nor_revives_its_publisher`, once, under the sanitizers on an overloaded machine. That run left no logs.

**Cause,** by reading. A server knew of its own pause only from replaying versions at over twice their pace. One that was short of processor time replayed them
more slowly, saw no lapse, and passed the write on once it had caught up.

**Fix.** After a stall of a second, the versions that were stamped within that stall count at any pace. A pause of the whole feed has no such versions, and still does not count.

**Cost.** A standby that takes over a second to apply one version refuses the writes that waited meanwhile, as it did before if it then caught up quickly.

**Not tried.** After a pause of under 2 s and a slow replay, the broadcaster may accept a write before a second of versions has been counted.

**Test.** `ReplayMeter.SeesAPauseHoweverSlowlyItsVersionsAreReplayed`.
