# One large batch makes a channel of a slow link stale (open)

**Found by** a model tester, on real processes. Release 0.5.0 has it too.

**How it showed.** On two channels at 200 kbit/s with no loss, each batch of 35 KB made its channel say `no_signal` and then `gap`, for about 1.6 s.
Batches of 90 KB at 500 kbit/s made it stale too, and those of 400 KB at 2 Mbit/s did not.

**Cause.** It was not traced. A block of the report may take longer to air than the 600 ms that count as silence.

**No fix was tried,** and no test shows it.
