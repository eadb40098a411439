# A held-up write did not wait for its close after a handover

**Found by** a model tester.

**How it showed.** A client's path was cut with writes under way, and it had a newer value acknowledged through another server. After a handover, or 550,000 other writes,
the old value came back when the path healed.

**Cause.** The broadcaster knows of later writes in three ways: its own notes, the log before its epoch, and the time of what it has forgotten. A closed connection was
judged by all three, but the wait for a trailing close only by the first.

**Fix.** Both ask `ClosedConnections::may_undo`. By reading, a source's deletes escaped the rule too, and now count as writes. So did a backlog of over 16 MiB in the server's
own socket, which passed for evidence of an open connection.

**Cost.** A write on a connection that has been idle since before a takeover, or for 500,000 writes of its publisher, waits 50 ms and ten round trips.

**Tests.** `ClosedConnection.AWriteWaitsForItsCloseWhereverTheLaterOneIsRemembered` and `BacklogGauge.WhatTheServersOwnSocketHeldAtTheCloseIsNoEvidenceHoweverMuchItIs`.
