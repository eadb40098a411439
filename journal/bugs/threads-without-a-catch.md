# A failure on most of a server's threads aborted it

**Found by** a model reviewer, who read the code. No input is known that causes one, short of running out of memory.

**How it showed.** An exception on any thread but the engine's ended in `std::terminate`, with no line in the server's log. One that a
publisher's request caused would have met each server in turn, as its client reconnected.

**Fix.**

| Where it is thrown | What happens |
|---|---|
| In a publisher's connection | It is logged, and only that connection closes. |
| In a read | That read gets `TRYAGAIN`. |
| On any other thread | It is logged with the thread's name, and the process exits at once with status 1. Another server takes over, as after a crash. |

An orderly stop was considered for the last row. But the engine waits for the thread that settles batches, so it could hang while its
heartbeats went on. The trimmer's damaged key, which the review named, is already caught in `EtcdLog::commit`.

**Not mended.** A committed entry that cannot be applied would still stop every server. The broadcaster reads each entry back
before it commits it, but does not apply it on trial, which would double the work of a version. No such entry is known:
`HostileFeed` and `WideHostileFeed` apply theirs on every server, and compare the records with a model. So there is no expected failure.

**Tests.** `RespServer.AFailureEndsOnlyTheConnectionThatMetIt`, `Reading.AReadThatFailsIsRefusedAndTheNextIsAnswered` and `FatalFailureDeathTest.*`.
