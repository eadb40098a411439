# A lone report made a weak signal pass for tuning in

**Found by** a model developer, as a known issue of 0.5.0.

**Cause.** `SignalWatch` called a line sound for 3 s after any block of reports.

**Fix.** A line that has been too weak stays so until four blocks come in a row, or none has been lost for 10 s. A read that is collecting meanwhile names the loss too.

**Test.** `WeakSignal.IsNamedWithoutABreak`, which was an expected failure of one seed and now holds for nine. On three of them the cause is `weak_signal` and not `no_signal`, with the same message.
