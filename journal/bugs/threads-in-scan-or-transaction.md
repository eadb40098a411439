# Two threads on one Python scan, or in one transaction, corrupted memory

Found by a model tester. Two workers on one `scan_all` died of SIGSEGV, and a transaction that read through a thread
pool freed memory twice.

**Cause.** The binding released the GIL round objects that had no lock.

**Fix.** A Python scan has a lock, and gives each piece to one thread. A transaction's reads take turns, in C++ too, and
a Python run ends only once a read on another thread has.

**Cost.** A Python transaction copies each answer once more.

**Test.** `Endings.AFunctionMayReadOnManyThreads`, and `test_threads_may_share_a_scan_or_a_transaction` in
`test_python_interruptions.py`.
