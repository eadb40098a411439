# The page stayed live for seconds with a large portfolio and a hung terminal

A model tester paused the terminal under 100,000 holdings, and the page stayed live for up to 3.4 s. A long line is allowed time to be made,
and the page could not tell that from a hang. With over 25,000 positions it now asks `/v1/status` every half second while it waits, and hides
the numbers if that is stale or takes half a second. The cost is those requests, and a moment's staleness on a machine too busy to answer.

A click still takes seconds with that many holdings, since every line is parsed and sorted on the page's one thread. That is open. The cure is to move the
parsing and the list to a worker, which was not tried: it shows no wrong number. `test_a_click_holds_the_page_up_no_longer_for_more_holdings` is its
expected failure, and counts the positions that a click looks at.

Test: `test_a_long_valuation_does_not_hide_a_terminal_that_hangs`, with a stand-in for the socket. It was not timed on a real hang.
