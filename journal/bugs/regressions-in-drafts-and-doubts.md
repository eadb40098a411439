# New rules for drafts and holdings misread some ordinary headers

**Found by** a model tester, who ran the same files before and after those rules came.

| How it showed | Cause | Fix |
|---|---|---|
| `draft` on `Price (USD or CAD)` or `Price (GBp unless stated)` ignored a right column of currencies, and totals were wrong and complete. | Any code at the end of the header, or any word for pence, outranked the column. | A remark that allows several currencies names none. If it speaks of pence, no rules are proposed. |
| Open orders under `Qty to Fill` counted as held, and the total was complete. | Any count with `Fill` was taken for what had been filled. | Not with `to` or `left`. |
| A list of trades with a running `Balance Units` was partial. | The balance was taken for a second count. | It is no doubt if the list has sales, and each balance is the sum of its symbol's trades so far, in either order. |
| `Avg Cost (JPY)` on American shares was partial. | The cost was compared with the price as if in one currency. | It is open. Not comparing such a cost [gave a wrong total](late-rules-for-rolls-and-drafts.md), and was undone. |
| An `Exercise Price` of `$0.00` made a line an option. | Only a bare zero meant none. | A zero with a currency does too. |
| An award counted before its day, if that was spelt `15-03-2028` or with a time, or headed `Vesting`. This was older. | Those forms were not read. | They are. |

**What was weighed.** To trust any second count in a list of trades would pass unfilled orders, and balances that show an opening position.

**What is left.** A harmless second count with an unknown header, such as `IRA Shares`, and a `Remaining Qty` of 0 in a list of trades still make a total partial. The message offers `--ignore-columns`.
Three older cases stay wrong and complete, since each has just the columns of an ordinary file that means the opposite. `Sell` as advice, with no target or weight beside it, looks like a list of trades.
`Shares Owned` beside `Shares Sold` is usually net, and a stake under 10% looks like a weight. No rule was tried for them. The expected failures are `AHarmlessSecondCountIsNoDoubt`,
`AdviceWithTheColumnsOfATradeMakesNoShort` and `ASaleBesideSharesOwnedOrASmallStakeIsInDoubt`.

**Tests.** `Draft.TakesNoCurrencyFromAHeaderThatAllowsSeveral`, and in `WholeFiles`, `WhatAnOrderHasYetToFillIsNotTakenForItsFill`, `ARunningBalanceThatTheTradesBearOutIsNoDoubt`, `ADayOfVestingMayHaveDashesOrATime`
and `AnExercisePriceOfNothingIsNoDoubt`. Each failed without its fix.
