# The daemon cut off a slow but steady reader

**Found by** a model tester, who read a whole scan over HTTP at 100 kB a second. It ended in mid-line.

**Cause.** Each write has 5 s. The kernel calls a socket writable only once a third of its buffer of 4 MB is free, so a
reader under about 300 kB a second seemed to take nothing.

**Fix.** A write that waits is ended only once the bytes queued in the socket have not changed for 5 s.

**On the way.** The first fix kept the socket's queue to 32 KiB with `TCP_NOTSENT_LOWAT`. A model tester found that a reader
who then paused for 5 s, as `less` does, lost an answer that the kernel used to hold whole.

**Left.** TCP tells a sender of no progress smaller than the steps in which the reader's kernel opens its window. The
manual says so.

**Cost.** One more system call every 100 ms for each answer under way.

**Tests.** `HttpClient.AReaderThatIsSlowButSteadyIsNotCutOff` and `HttpClient.AReaderMayPauseOverAnAnswerThatItsSocketHolds`.
