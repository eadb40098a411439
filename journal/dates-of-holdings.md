# Which side of a split the holdings are on

## The problem

Model testers halved or doubled a complete total in four ways: a bare day under an offset, a number for a date, an archive's earlier prices, and a second split of one day.
Each time the code had inferred what a time meant. The options below were reasoned, and only the chosen ones were built.

## How a terminal knows a bare day

| Option | Why not, or why |
|---|---|
| Take any whole quarter of an hour for some zone's midnight | It needs no new fact, but a split at 09:30 would then stop holdings for a day. |
| Store every split's day as midnight UTC | Terminals of 0.7.0 would understand it. But dates that are stored already stay wrong, and so do those loaded before the rule was named. In New York the day would end at 19:00. |
| **Tell the valuation the feed's offset** | Chosen. The schema already airs it. A file in another zone has its days moved to the feed's as it is read. |

Terminals of 0.7.0 still take such a day for one second. So does this release, for a day that was stored under an offset which the feed no longer has.

## How two splits of one day are told apart

| Option | Why not, or why |
|---|---|
| Accept a name only with a time | It is safe, but a nightly file has only days, so each holder would have a partial total for the whole day. |
| Name the split by the price's time | That moves with every tick. |
| **Name it by its day and the previous close** | Chosen. The manual already demands that a split adjusts the close in the same batch, and nothing else moves it during a day. With no close, the first option holds. |

## Holdings that are later than the prices

A version cannot show a split that follows it. The archive could look ahead, but it may have holes, and a snapshot cannot. So such lines are not valued, and the message gives the date that would let them in.
A live answer is some milliseconds old, so `--as-of` the present would often be later than it. A tolerance would let a split through, so the call waits for the next version.
