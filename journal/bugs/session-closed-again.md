# A session that had reopened was closed again

**Found by** a model tester.

**How it showed.** A dead publisher was not named, after a repeat of its `KESTREL.SESSION CLOSED` or a late one from a closed connection.

**Cause.** A repeat was known by the version in its receipt, which is still 0 within the version of the first try. The rule for closed connections knew only of records.

**Fix.** A numbered batch is a repeat unless its own decision enters the retry table. `any_write` is the one account of what a batch writes, and it includes the session.

**Cost.** A session command whose connection has closed can be refused, as any write can.

**Tests.** `SequencerTest.ARepeatInTheSameVersionDoesNotCloseTheSessionAgain` and `ClosedConnection.ItDoesNotCloseASessionThatWasOpenedLater`.
