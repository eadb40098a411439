# Three faults that were seen once

**Open.** No fix was tried, and no test shows them every time.

| How it showed | What is known |
|---|---|
| In `test_so_is_one_that_waited_in_the_socket_of_a_paused_server`, a closed connection's write committed where it must be refused. | It failed in one of two runs of `make test` on the same product code, at a load of about 90 on 32 cores. Not traced. |
| `test_three_of_five_restart_by_themselves_once_the_lost_two_are_replaced` waited 120 s for one server. | The same |
| A model tester gave up a restore just after it had seeded. The servers advised `recover` on the one at version 5, while two held version 60. Nothing was lost. | `went_on_without` in `disk_rule.cpp` returns early past generation 0. |
