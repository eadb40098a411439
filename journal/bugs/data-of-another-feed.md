# Another feed's data folder destroyed the good logs

**Found by** a model tester, on real servers.

**How it showed.** A spare machine had run a trial feed or the manual's rehearsal, and its `data` was still there when it took a server's place. If it first
started at a restart of all, the trial's log won and the other servers deleted theirs: 0 of 30 acknowledged writes were left, and a young feed aired the
trial's records under the real key. If it joined a running feed, what it had heard on the other air spread to every server, and all refused everything.

**Cause.** Only checkpoints carry the feed's id, and a foreign one drew just a warning.

**Fix.** `serve`, `restore` and `recover` refuse a folder that holds another feed's mark or checkpoint, before they read or change anything else. The mark is
an empty file with the id in its name, so that copying a fresh bundle over the folder does not hide it. An id in the log, the permit and `highest-air` would have
changed three formats, and told nothing about folders of 0.3.0, whose checkpoints do.

**What is left.** A folder of 0.3.0 goes unnoticed if all its checkpoints are gone or were overwritten.

**Cost.** One piece of each checkpoint is read at a start.

**Test.** `test_no_command_takes_up_the_data_of_another_feed`.
