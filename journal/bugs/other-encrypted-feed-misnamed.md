# Another feed's encrypted air is called `not_entitled`

**Found by** a model tester, in 0.5.0.

**How it showed.** A terminal of a clear feed heard only an encrypted one, and told its user to get a `seat.key`.

**Cause.** `SeatWatch::open` takes any enciphered packet for its own feed's.

**Fix.** The cause is `other_feed` if the last three seals of keys were another feed's.

**Test.** `test_another_feeds_encrypted_air_is_named_as_such`.
