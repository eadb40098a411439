# A slow clock gives ended seats the keys again

**Found by** a model tester, on three real servers. A seat had ended two days before, and its cut-off was in force. The servers were restarted, two of them with clocks five days behind.
They refused publishing, since the time was in doubt. All the same, a terminal with that seat's file and an equally slow clock read a price that had been written after the cut-off.
With true clocks it read nothing. Release 0.5.0 does the same.

**Cause,** from reading the code. `SeatStep::pass_time` takes the seats to the day of each entry's reading, also backwards, and in doubt the feed clock takes the earlier time.
An ended seat thus gains its channels, and is sent this week's secrets and the next's.

**Fix.** The seats' day is never before a sure time: the clock at the last list, or as it has stood for a day on air, plus the air since.
It does not go back at all while the time is in doubt, or by a clock that is over a day behind the sure time.

A second model tester ran a restore on the one server with a slow clock. An ended seat then opened 685 of 685 packets, since a new history took its date from that clock alone. It now keeps the old history's day and sure time.

**Cost.** A fast clock that lasts a day, or under which a list is applied, ends seats until `apply --confirm-returns`.

**Left.** A seat that ended while the servers were off comes back if, within two days on air, their clocks all go back into that outage. That looks just like a fast clock that is set.
`EndedSeat.NorByClocksThatAllGoBackIntoTheOutage` is the expected failure.

**Test.** `test_a_seat_past_its_last_day_gets_no_key_from_a_slow_clock` and `EndedSeat.*`.

**Later.** [The seats' day now goes back only by a list](../old-answers.md).
