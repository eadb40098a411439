# An overtaken asyncio call does its work on the event loop (open)

**Found by** a model tester, on real processes. Both came with [the fix for overtaken results](overtaken-results.md).

| How it showed | Cause |
|---|---|
| An awaited `transact` whose function asked the loop for something hung its program past the timeout, in 2 of 2 runs beside other tasks' reads. | After two overtakings, `aio._checked` makes the call on the loop's own thread. |
| Two watches of 40,000 keys with `changes` gave 75 whole updates of 103, and stalled the loop for 8.6 s of 10. Before that fix it was 2 of 440, and 0.2 s. | An overtaken update starts over, and the whole answer is built on the loop. That overtakes the other watch's update in turn. |

**No fix was tried,** and no test shows them.
