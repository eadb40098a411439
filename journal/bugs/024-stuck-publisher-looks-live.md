# A stuck publisher that still pings looks live

**Open.** It comes from the project's own notes.

**How it shows.** A publisher's source freezes while its connection goes on sending `PING`. Answers give its old prices with
a fresh age, and do not name it as silent.

**Cause.** A `PING` is a sign of life, so that a quiet market raises no alarm. A stuck publisher and one with nothing to say
send the same bytes.

**Why no server can mend it.** Take two runs in which a publisher writes once and then only pings. In one its market is quiet, and
in the other its source has frozen. The servers get the same input, so they name it in both runs or in neither. The manual has
promised since 0.2.0 that they do not name it in the first. These were considered:

| Rule | Why it fails |
|---|---|
| Only writes count. | Every quiet publisher that follows the manual is named, and its terminals' totals become partial. |
| A `PING` counts only on a connection that has written. | A stuck publisher's has. A healthy one that has reconnected in a quiet hour has not. |
| Learn how often it writes. | The close of a market looks like a freeze. |
| A second deadline, for writes alone | It works only where the operator knows the longest quiet spell. There, not pinging does the same today. |

**What to do.** Send `PING` only when the source has shown that it is alive, and turn off the client library's own health checks.

**Test.** `test_a_stuck_publisher_that_still_pings_is_named` is a strict expected failure.
