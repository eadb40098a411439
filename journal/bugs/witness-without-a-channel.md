# A witness whose seat lacked a channel kept the feed unhealthy

**Found by** a model tester, after narrowing the seat and after `add-channel`.

**Cause.** The verdict on destinations passed over such a channel, but the status took it for a stale one.

**Fix.** Both use one rule.

**Test.** `Testimony.HasNoComplaintOfAChannelThatItsSeatLacks`.
