# A lone server went on from a disk that it knew to be old

**Found by** a model tester, who put back a copy of a lone server's disk without a reboot. The server logged that the disk was old, and went on without an acknowledged write.

**Cause.** The rule counts lost logs, and never waits for only one. The rule on remembered commits would have stopped it, but a lone server told nobody of its commits, not even itself.

**Fix.** It remembers each commit before it airs, as one of several does, which also shows a copy from before a restore. It waits for its own disk or for `kestrel recover` if it remembers more than the disk holds.

**Cost.** One write to the machine's memory for each version. A lone server that is put back to its first bundle in the same folder now needs a recovery or a restore.

**Left.** After a reboot nothing shows that the copy is old.

**Tests.** `test_a_lone_server_does_not_go_on_from_a_disk_that_its_memory_disproves`, `DiskRule.ALoneServerGoesOnFromNoDiskThatItsMemoryDisproves`, and `SupervisorStories.OneServerLosesNothingAndGoesOn`, whose judge no longer excuses this loss.
