# `inspect` leaves out a channel that was added (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** After `add-channel` it reported 1 record of 100, with the terminal file that `create` wrote.

**Cause.** `survey_live` takes its channels from that file, and never from the air.

**Fix.** None has been tried.

**Test.** There is none yet.
