# Two faults that were seen once

**Open.** No fix was tried, and no test shows them every time.

| How it showed | What is known |
|---|---|
| `test_three_of_five_restart_by_themselves_once_the_lost_two_are_replaced` waited 120 s for one server. | It failed in one of two runs of `make test`, at a load of about 90 on 32 cores. Not traced. |
| A model tester gave up a restore just after it had seeded. The servers advised `recover` on the one at version 5, while two held version 60. Nothing was lost. | `went_on_without` in `disk_rule.cpp` returns early past generation 0. |
