# A server that was cut off answered `NOPERM` to a permitted write

**Found by** a model tester.

**Cause.** It judged a plain write by its own copy of the rights.

**Fix.** It catches up first, as for an unknown field, and says `REFUSED` if it cannot.

**Cost.** A denial takes a read of the log. A login, the `BEGIN` of a load, and the later keys of a `DEL` inside `MULTI` are still judged by the server's own copy.

**Test.** `Access.AServerThatIsBehindCallsNoWriteForbidden`.
