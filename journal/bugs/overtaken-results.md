# A result that is worked on can leave after one of a later version (open)

**Found by** a model tester, by reading the manual against the promises.

**How it shows.** An attached `transact` returns its snapshot's version though another program has had a later one meanwhile. A valuation, an HTTP reply or a Python answer can likewise be
overtaken by a call that overlaps it. Each is of one version, and no call that begins after another has returned goes back.

**Cause.** The order is kept when values leave the core, and these results are made afterwards.

**What was weighed.** Checking the order at the end starves any result that takes longer than a version. The slow call must hold the others back, across programs, and a stuck program
must still hold up nobody for long. No fix has been tried yet.

**Tests.** `Guests.ATransactionIsNoOlderThanAnotherProgramsAnswer` and `test_an_awaited_answer_is_no_older_than_one_that_overtook_it` are expected failures.
