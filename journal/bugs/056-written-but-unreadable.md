# Servers wrote what they could not read back

**Found by** a model's review of the code, and shown on real processes by a model tester.

**How it showed.** One start with clocks past 2188 committed an entry that every later start refused. A key ledger of
over 1 GiB made checkpoints that the reader refused, after the log had been trimmed. Neither feed started again.

**Cause.** Only the readers had limits. The broadcaster applied its own copy of an entry, so the first to decode the
bytes was a standby, or the next start.

**Fix.**

- The sequencer decodes a version's changes before it proposes them, and rejects a batch for which that fails. The core
  decodes the whole entry before it appends, and stands down if that fails. The broadcaster then applies what it read.
- A server takes its wall clock to be at most a year short of the latest time that can be read. Standing down alone
  would have stopped the feed for as long as the clock was wrong.
- The checkpoint's reader now limits a piece only by what zstd can expand its bytes to. A limit in the writer would have
  ended checkpoints, and left the files that 0.3.0 wrote unreadable. The ledger's own bound is a fix of its own.

**Cost.** A large version's changes were decoded while the log committed them, and are now decoded before.

**Tests.** `test_a_start_with_a_clock_centuries_ahead_leaves_a_log_that_opens` and
`CheckpointTest.ReadsAPieceOfOverAGibibyteThatItWrote`. No input is known that reaches the two read-backs now, so no test
makes them fail.
