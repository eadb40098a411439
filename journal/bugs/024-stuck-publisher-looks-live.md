# A stuck publisher that still pings looks live

**Open.** It comes from the project's own notes.

**How it shows.** A publisher's source freezes while its connection goes on sending `PING`. Answers give its old prices with
a fresh age, and do not name it as silent.

**Cause.** A `PING` is a sign of life, so that a quiet market raises no alarm. A stuck publisher and one with nothing to say
send the same bytes. A second deadline, for writes alone, would let the operator say which is expected. That was not built.

**What to do.** Send `PING` only when the source has shown that it is alive, and turn off the client library's own health checks.

**Test.** `test_a_stuck_publisher_that_still_pings_is_named` is a strict expected failure.
