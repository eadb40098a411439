# A fast clock locks paying seats out for minutes after it is set

**Found by** a model tester, on a real lone server with 300,000 seats whose last day was 20 days away. Its clock went 31 days ahead, and was set 5 s after
the feed clock had followed. Publishing resumed 11 s later. Five of six running terminals then said `not_entitled`, and the last read an acknowledged write after 409 s.
With a last day beyond the wrong date, all six read it at once. On 0.5.0, with 30,000 seats, it took 46 s. The manual promises answers within about 2 minutes of the right time,
and an acknowledged write on air within 10 s.

**Cause,** from reading the code. `SeatStep::pass_time` ends seats by the day of each entry's reading. One frame then tells all of them that they have no channel, and their
terminals drop their caches. When the day goes back they count as one large grant, so each waits for its turn, which a coming key makes longer. `KeyGate` refuses publishing for such a turn only after a restore.
All those seats also stay barred for two weeks. That should make every later cut-off, and a terminal's start after it, far slower, but it was not run.

**Fix.** Seats that a date gives back count as stranded, as after a restore, so publishing waits until a monitor has heard a turn of them.

**Cost.** The loss has become a stop. It lasts for a turn beside a coming key, which is longer than the 2 minutes that the manual gives for clocks.
`Seats.ThatAFastClockHasEndedAllHaveTheirTurnWithinTwoMinutesOfItsSetting` is its expected failure.

**Test.** `test_paying_seats_read_a_write_after_the_clock_was_past_their_last_day`.
