# A restarted server gave a quiet publisher a new deadline

**Found by** a model tester. A publisher with a deadline of 20 s died, and its server was restarted and made the
broadcaster. Answers named nobody until 34 s.

**Cause.** Each sign of life was logged once. A server that started later counted from its own start.

**Fix.** Every eighth entry, and each that hands over, restates when the deadline began for each publisher that is not yet
silent. Heartbeats could not do it, since each hop would make a sign of life seem later.

**On the way.** A second model tester restarted two servers of three, and the deadline was renewed again: entries that are
replayed before the feed's time is known were dropped. They are now kept, and dated by the last version.

**Cost.** A name and a time for each such publisher in those entries. No format changes.

**Test.** `test_a_restarted_server_gives_a_quiet_publisher_no_new_deadline`.
