# The daemon cut off a slow but steady reader

**Found by** a model tester, who read a whole scan over HTTP at 100 kB a second. It ended in mid-line.

**Cause.** Each write has 5 s. The kernel calls a socket writable only once a third of its buffer of 4 MB is free, so a
reader under about 300 kB a second seemed to take nothing.

**Fix.** `TCP_NOTSENT_LOWAT` keeps at most 32 KiB unsent, so a write ends whenever the reader's window opens.

**Left.** TCP tells a sender of no progress smaller than the steps in which the reader's kernel opens its window. The
manual says so.

**Cost.** A stream to a fast reader takes more, smaller writes. That was not timed.

**Test.** `HttpClient.AReaderThatIsSlowButSteadyIsNotCutOff`.
