# Two faults that were seen once

**Open.** No fix was tried, and no test shows them every time.

| How it showed | What is known |
|---|---|
| A model tester gave up a restore just after it had seeded. The servers advised `recover` on the one at version 5, while two held version 60. Nothing was lost. | `went_on_without` in `disk_rule.cpp` returns early past generation 0. |
