# `add-channel` reports success for a channel that a restore took away

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** The command ends once "the keys belong to the new channel" (docs/channels.md).

**How it showed.** A backup from before the split is restored while `add-channel` waits. It printed "Channel b now carries its keys" and exited with
0, though the feed had no such channel, in 3 of 3 runs. Without the restore the channel was there.

**Cause**, from reading the code. `await_filling` (src/tools/admin/operator_calls.cpp) asks only whether that channel's number is still filling.

**Fix.** The command fails once the feed no longer has that channel. That costs nothing.

**Test.** `test_a_split_that_a_restore_undid_is_not_called_done`.
