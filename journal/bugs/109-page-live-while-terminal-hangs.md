# The page stayed live for seconds with a large portfolio and a hung terminal

A model tester paused the terminal under 100,000 holdings, and the page stayed live for up to 3.4 s. A long line is allowed time to be made,
and the page could not tell that from a hang. With over 25,000 positions it now asks `/v1/status` every half second while it waits, and hides
the numbers if that is stale or takes half a second. The cost is those requests, and a moment's staleness on a machine too busy to answer.

A click also took seconds with that many holdings, since the whole list was sorted at once on the page's thread, and again for each line. A list of over
4,000 is now sorted in steps of 20 ms. Meanwhile the latest numbers are shown in the earlier order. A worker was rejected, since each line would have to
be copied back from it. The page still parses each line in one step.
The tests are `test_a_click_holds_the_page_up_no_longer_for_more_holdings` and `test_a_long_list_is_sorted_in_the_end_and_always_shows_the_latest_numbers`.

The test of the hang is `test_a_long_valuation_does_not_hide_a_terminal_that_hangs`, with a stand-in for the socket. It was not timed on a real hang.
