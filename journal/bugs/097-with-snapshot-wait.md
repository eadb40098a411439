# `with_snapshot` ignored its timeout and its canceller

Found by a model tester. On a stale terminal, `timeout=1` ended after 60 s. `Watch.close()` also left a `Watch.read` in
another thread waiting.

**Cause.** The call's wait was used only for the pause between two tries.

**Fix.** Until the call returns, its snapshot's reads and scans end with the earlier of their own wait and the call's.
In Python, a read with no timeout takes the call's. A Python call with no timeout leaves each read its own, as before,
since programs give long timeouts to the reads. A watch's read looks whether it has been closed as it reports progress.

**Cost.** A C++ function whose reads were given longer than the call now ends with the call.

**Test.** `Endings.TheWaitOfWithSnapshotEndsItsReadsAndScans`, and two tests in `test_python_interruptions.py`.
