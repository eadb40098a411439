# Old copies of disks lose writes without notice (open in part)

**Found by** a model, in a second reading of the proof that nothing could notice.

**How it showed.** Every disk that held a write was emptied, confirmed off or put back from a copy. The feed went on without the write and was healthy, though its witness had heard it.

**Cause.** A terminal dropped its cache when a lineage did not inherit it, and told nobody.

**Fix.** A terminal counts the versions that it heard and that a later lineage of the same origin provably lacks, as `versions_lost`. The servers refuse to publish while a witness
has any, and the status says why. Only a restore, a recovery or a restart of that witness ends it. The servers could have compared versions themselves, but would forget at their next restart.

**Cost.** The lost versions may all have been empty, and publishing stops all the same.

**Without a witness.** A second reader pointed out that the servers' own evidence, and a refusal, had not been tried. The servers now wait for an operator in three more cases:

- Each voter notes in the log what its disk holds. A disk that holds less is an old copy, and counts as a lost one.
- A server that cannot write notes the last version that it hears, on the air or in a heartbeat. No shorter log goes on.
- With two of five empty or silent, and one at least empty, a seed waits if one restarted server's disk could hide a write.

`voters.pml` gained `EMPTY_AND_OLD` first. A rule that counted only empty disks lost a write there, beside a silent server. The final rule passes three steps
from five voters (806,000 states) and from three (499,000). A search of four steps was stopped unfinished.

**Cost.** Five servers that start with two empty disks [need `kestrel replace`](five-wait-beside-empty-disks.md), as do four of them with one. Two old disks of three need a recovery, even if the third is current.

**Three servers.** Of these, one may be off while a copy is taken of a second and the third is later emptied. That looks like a power cut which spoils one disk during a repair.
The model lost a write there, and 0.6.0 went on all the same, so that the feed would always heal from one bad disk. Since 0.7.0 it waits for `kestrel replace`
if the best log leaves one voter beside the lost disk, and that voter has restarted. The cost is that two voters of three, which both stop and of which one loses its disk, need an operator.
Servers that are stopped one by one come to that too, since the first is taken off the voters.
A first rule asked only where exactly one voter was left, and the model lost a write through the copy of a learner's disk, beside an emptied seeder.
Demanding an unbroken voter beside every lost log would also stop two sound voters beside a third, empty server, and the model shows that this gains nothing.

A disk from before the log's noted history used to join unasked, and so gave up the writes of another history. It now asks.

**Left.** A copy from a moment at which all three voted, beside an empty disk and a server that has been off since, is what a power cut at that moment would leave.
So are copies of all disks from one moment. Only a witness that ran throughout notices either.

**Tests.** `test_a_witness_that_heard_more_than_the_disks_hold_stops_publishing`, `test_a_copy_beside_an_empty_disk_is_known_by_the_third_servers_log`,
`test_a_server_that_heard_more_than_the_disks_hold_stops_the_start`, `test_five_with_two_empty_voters_start_on_the_operators_word` and `FollowedLineage.*`.
`DiskRule.OneRestartedVoterOfTwoIsNotTrustedBesideAnEmptyOne` and `DiskRule.ADiskFromBeforeTheLogsNotedHistoryDoesNotJoinUnasked` cover the later cures.
