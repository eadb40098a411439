# A restore strands paying seats while writes are acknowledged

**Found by** a model tester. With 300,000 seats, 3 and 4 of four terminals said `awaiting_key` 30 s after an acknowledgement.

**Cause.** A restore draws new secrets, which each seat gets only at its turn. Publishing did not wait for that.

**Fix.** If the wait is over 5 s, publishing is refused until a monitor has heard every seat's package and the weekly secrets have had their
turn, or for three such waits at most. A rebuild now takes its list as `--seats`, and so waits too.

**What failed on the way.** At the usual shares, 200 seats on a carrier of 64 kbit/s kept writes refused for over 90 s. What is awaited now gets four fifths of the keys' air.

**Cost.** A restore refuses writes for a turn of all seats, which is four to twelve minutes for 300,000, and for up to three under loss.

**Tests.** `test_a_restore_refuses_writes_until_every_seat_has_had_its_turn` and `test_a_rebuild_refuses_writes_until_its_seats_have_keys`.
