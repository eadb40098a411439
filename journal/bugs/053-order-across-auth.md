# A connection's writes changed places across AUTH

**Found by** a model tester, with no fault.

**How it showed.** Five pipelined writes, an `AUTH` as another publisher and a sixth write were all acknowledged, and the
fifth value stood.

**Cause.** The broadcaster keeps a queue for each publisher and takes them in turn. The connection sent the second
publisher's write down its stream while the first's still waited.

**Fix.** A batch joins those in the stream only if it has the same publisher. Otherwise it waits for their replies. That
covers reads and `HELLO ... AUTH` too. Queues by connection were the other way, but a publisher could then take a larger
share of the air by opening more.

**Cost.** One version's wait at each change of publisher.

**Test.** `Access.WritesAfterAnotherLoginWaitForThoseBefore`.
