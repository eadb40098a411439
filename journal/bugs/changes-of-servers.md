# Three faults in changes of the servers

**Found by** model testers, the first two by reading.

| How it showed | Cause | Fix |
|---|---|---|
| `server add`, `move` and `remove` reported success while only one site held the list. | They waited for the commit alone. | They apply `SavingRule` to the steady servers before the change, and to those that have stored the list after it. |
| With a fourth server added and not started, one crash stopped publishing. No release had this. | It counted towards the majority at once. | The log notes it as unstarted until it votes, so writes are as safe as before the change. |
| A second server of three was lost before a moved one had started. `replace` failed, and the feed asked for a recovery, in 2 of 2 runs. | Two missing logs of three always counted as a possible quorum. | A server that was in every quorum, has run ever since and has promised no later generation needs no other log. |

`voters.pml` checks the last rule with `TWO_GONE`, and fails without either of its last two clauses.

**Left.** A move still takes the old voter off before the new one runs, since both have one name. So a second failure of three needs `replace`, and a recovery if the third server has restarted too.

**Tests.** In `test_server_changes.py`, those of a second site, of a server that has yet to start, and of a server that is lost beside a move. `DiskRule.OneOfTwoVotersThatHasRunWithoutABreakNeedsNoOtherLog`.
