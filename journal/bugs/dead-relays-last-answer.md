# A dead relay's last answer hid its death for a moment

**Found by** `test_a_relay_tells_of_the_relay_after_it`, once on a busy machine. A write was acknowledged just after the status had named the failure. Twelve more runs passed.

**Cause,** by reading. An answer outdates every ICMP error, and answers are taken at each review. So one that was waiting when its relay ended cleared the error
that came after it, until the next packet bounced.

**Fix.** An error discards the answers that wait. A live relay's next answer comes within 20 ms.

**Test.** `Destinations.ADeadRelaysLastAnswerDoesNotOutdateTheErrorAfterIt`.
