# A stream ignores `interval_ms` while another channel is stale

**Found by** a model tester, in 0.5.0.

**How it showed.** With an interval of 5 s, a stream had 49 updates in 12 s.

**Cause.** The interval ends when the whole terminal is stale, and not when the watch's channels are.

**Fix.** Streams and the commands' watches look only at the channels that their last answer read.

**Test.** `test_a_stream_keeps_its_interval_beside_a_stale_channel`.
