# An overtaken asyncio call does its work on the event loop

**Found by** a model tester, on real processes. Both came with [the fix for overtaken results](overtaken-results.md).

| How it showed | Cause |
|---|---|
| An awaited `transact` whose function asked the loop for something hung its program past the timeout, in 2 of 2 runs beside other tasks' reads. | After two overtakings, `aio._checked` makes the call on the loop's own thread. |
| Two watches of 40,000 keys with `changes` gave 75 whole updates of 103, and stalled the loop for 8.6 s of 10. Before that fix it was 2 of 440, and 0.2 s. | An overtaken update starts over, and the whole answer is built on the loop. That overtakes the other watch's update in turn. |

**Fix.** A call's thread sends its result to the loop while it still holds its place, so results arrive in order. One that is overtaken all the same is made again on a thread, which
then keeps its place until the loop has it, for at most 0.5 s. The loop itself makes only answers of up to 100 rows, and calls no user's function.

**What failed.** That left 68 of 347 and 97 of 343 updates whole. A watch now also takes its place before it lets go of the order's lock. One run then gave 2 whole updates of 961, and 0.1 s of stalls.

**Cost.** While an awaited call is made again, a loop that is blocked can hold up the program's other threads for 0.5 s.

**Test.** `test_no_function_or_large_answer_is_left_to_the_loop_when_it_is_overtaken`. No test counts the whole updates, which depend on timing.
