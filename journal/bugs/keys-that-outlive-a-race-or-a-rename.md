# An expired key outlives two rolls at once, or a change of name that was cut short

**Found by** a model tester, on real processes. Both are open, and neither deletes a key wrongly.

| How it shows | Cause | Why it is open |
|---|---|---|
| Two sources drop a key in rolls that run at once. Both succeed, and the key stays until one of them rolls again. | Each sees the other in the ledger, and the servers never let a key's last series leave. | Changes to the ledger take no turn. No fix was tried. |
| `--source NEW --take-over` is stopped after half of its changes to the ledger. Run again, it leaves the old name on the other keys, which never expire. | The file now continues the new name, and a take-over strips no other named series. | What is left of the old name looks like a smaller named source whose keys the file has gained. Retiring the old name mends it. |

**Tests.** `test_two_rolls_at_once_delete_a_key_that_both_drop` and `test_a_change_of_name_that_was_cut_short_late_is_finished_by_the_same_command` are strict expected failures.
