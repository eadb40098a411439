# A sign of life from before an outage revived a publisher

**Found by** a model tester, on real processes.

**How it showed.** A Python publisher with a deadline of 5 s was cut off, called `alive()` once, and made no further
call. The path healed after 25 s. In two runs of two, totals were then complete until almost 32 s after that call. With
the call just before the cut they stayed partial.

**Cause.** `Publisher.alive` queues a numbered batch, which was sent again whatever its age. The server dates it by its
arrival.

**Fix.** A sign of life that is over a second old is sent as an empty batch.

**What is left.** One that is already in the socket still arrives, if the path heals within the 5 s for which the
publisher awaits a reply. With a deadline of 1 s and a cut of 2.5 s, totals were complete from 3.4 s after the call
until 4.2 and 4.4 s, in two runs. No test shows that, since it would need tight timing.

**Test.** `test_a_sign_of_life_from_before_an_outage_revives_no_publisher` in
`tests/end_to_end/test_known_client_faults.py`.
