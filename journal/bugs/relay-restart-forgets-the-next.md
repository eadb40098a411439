# A relay's restart hides that the next relay has hung

**Found by** a model tester. The second of two relays hung, and writes were refused. After a restart of the first, 88 of 88 acknowledged writes
never reached the terminal, and the feed was healthy. 0.5.0 does the same.

**Cause.** A relay expects answers only from an output that has given one since it started. A terminal or a modulator never does.

**Fix.** A relay's answer has a checksum of its outputs' addresses, and says how many of them have answered it. Its senders remember the highest count for that checksum,
and servers share it in heartbeats. While the count is lower, the relay carries nothing. Other outputs start the count again.

**Rejected.** To make a relay declare which outputs cannot answer would break every command with a unicast `--to`. A file would need a state folder, which a relay lacks.

**Cost.** An answer has 6 more bytes. If a terminal or a modulator takes over a further relay's address, the first relay needs another list of outputs, or the servers a full stop.

**What is left.** If all who send to the relay restart together with it, nobody remembers. Its output is then like any other beyond the last relay, which only a witness can vouch for.

**Tests.** `test_a_relays_restart_does_not_hide_that_the_next_has_hung`, `ARelay.CarriesNothingAfterARestartUntilItsFurtherRelaysHaveAnswered` and `ARelay.WithOtherOutputsNeedsNoAnswerFromTheOldOnes`.
