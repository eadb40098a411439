# Weekly secrets reach beyond a seat's time

**Found by** a model tester, in 0.5.0. It is open.

**How it showed.** A cut-off seat's file and one that never had a channel together opened 351 of 351 packets. A new seat's file
opened a recording from before its grant.

**Cause.** A channel's key comes from its weekly secret and a common secret. A cut-off changes only the common one, which goes to
every number that is not barred. A grant gives the whole week's secret, and changes nothing.

**Proposal.** Nothing was tried, since a change to the scheme needs a review on paper first. (1) Every cut-off and grant also
begins a new week, whose secrets are drawn afresh and sent only to entitled seats. It is used once two whole turns of the seats
have aired, and changes in the meantime share the next. (2) A grant gives only that coming week, so the seat reads from its start
and no earlier. (3) The common secret stays, so that a lone cut-off still takes 20 s. Pooled files would then last for two turns,
which the manual's figures put at 8 to 24 minutes for 300,000 seats, where they now last up to two weeks. In return a grant would
take as long, and a terminal that was off during a change would wait for its turn. Giving the common secret only to entitled seats
is cheaper, but any seat of another channel could still help. The review should settle whether those waits are acceptable, and
what a seat that misses both turns is promised.

**Test.** `test_a_seat_with_no_channel_cannot_help_one_that_is_cut_off` and `test_a_new_seat_cannot_read_an_earlier_recording` are
expected failures.
