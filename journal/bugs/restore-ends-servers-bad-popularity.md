# A popularity file that SIGHUP refused ends every server at a restore

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** A server that finds an error on SIGHUP "keeps its old settings" (docs/install.md), and a restore "waits until the feed goes on"
(docs/operations.md).

**How it showed.** Each server's popularity file gets a bad row, which SIGHUP refuses. The feed is still called healthy. A backup is then restored.
All three servers exited with 1, in 5 of 5 runs. With a good file they went on.

**Cause**, from reading the code. `Serve::run` (src/tools/cli/serve_command.cpp) starts again with the settings in use, but `read_air_setup` reads the
popularity file afresh. `LatentFaults` notes a bad key file and not this one. By the code, `recover`, `survive` and `reunite` restart servers in the
same way.

**Fix.** A server starts again with the popular keys that it had, and does not read the file.

**Test.** `test_a_restore_keeps_a_server_whose_popularity_file_was_refused`.
