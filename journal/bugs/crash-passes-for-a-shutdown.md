# A fatal error passed for a shutdown

**Found by** a model tester, by reading.

**How it showed.** A server that ended with an error noted in the log that it was off, so the other site could acknowledge writes alone.

**Cause.** The supervisor wrote that note whenever it was destroyed.

**Fix.** It does so only after the server has left in good order.

**Tests.** `Supervisor.NotesThatItIsOffOnlyAtAShutdown`.
