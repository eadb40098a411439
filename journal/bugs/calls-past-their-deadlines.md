# Three calls passed their deadlines, and a status showed a dead daemon's channels as live

**Found by** a model tester, on real processes.

| How it showed | Fix |
|---|---|
| An attached `transact` took 34 s with a timeout of 3, while it polled for its turn. | Both waits for a turn end at the deadline. |
| A second caller of a portfolio waited on a plain mutex. | It obeys its deadline and its cancellation. |
| A valuation of 90,000 holdings never ended while they got first prices, since each answer brought news and was dropped as slow. | It drops only every second one. The last check bounds the age. |
| The status kept its last channels. | They take the cause `no_terminal`. |

**Tests.** `OneAttachment.WaitsForItsTurnOnlyUntilItsDeadline`, `test_a_second_caller_of_a_portfolio_keeps_its_own_timeout`, and for the status
`test_an_asyncio_scan_goes_on_after_a_timeout_and_a_cancellation`. The large valuation has no test of its own.
