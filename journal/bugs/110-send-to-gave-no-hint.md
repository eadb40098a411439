# `create --send-to` made a feed that refused all writes, with no hint

**Found by** a model tester.

**Cause.** The servers listen on the group, and nothing sends there until a relay runs. Refusing is right, since the air is
not heard, but `create` did not say what was missing.

**Fix.** `create` names the address to which the air must come back. That costs nothing.

**Test.** `test_a_feed_that_only_sends_unicast_is_told_where_its_air_must_come_back`.
