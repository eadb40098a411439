# A publisher hung in a forked child

**Found by** a model tester, on real processes.

**How it showed.** A `multiprocessing` worker called `publish` on its parent's `Publisher`, whose timeout was 3 s. In
two runs of two it was still waiting after 20 s, and nothing was saved. A worker with a publisher of its own saved its
batch.

**Cause.** The child lacks the thread that sends batches and keeps the timeout. Unlike a terminal, a publisher does not
check which process calls it.

**Fix.** A child's calls raise `PublisherStopped`.

**Test.** `test_a_publisher_that_a_child_inherits_does_not_hang` in `tests/end_to_end/test_known_client_faults.py`.
