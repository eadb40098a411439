# What prices mean is declared

## The problem

`draft` proposed rules of valuation from a file alone, and terminals trusted them. Three wrong, complete totals followed: a bond
in percent that looked like a share was valued a hundredfold, so were penny shares in pence beside `GBP`, and a mark such as 12345 was a price.
Each release had added a threshold or a pattern. The last ones also refused true lists of gilts.

## The choices

These were reasoned, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who says what a price means? | The operator, once, by three options of `draft`. Until then the rules have `open` questions, and `create` refuses them. | More signs of pence, bonds and marks: a share at 97 and a bond at 97 give the same bytes. |
| One flag for "plain shares"? | No. Three options name three facts. | It would be copied from the README unread. That may still happen, so a number is refused beside a column that is named like a multiplier. |
| Rules with no multiplier | The total shows at once, unconfirmed, and each row is a question unless its own multiplier or value settles it. | No total, which would blind every desk of an upgraded feed. One question for the file, whose answer would hide a bond among shares. |
| Upgrading a feed | `kestrel schema --multiplier`, which writes rules that terminals of 0.6.0 know | Assuming 1, which is the fault itself. |

The tests for pence and for made-up prices are gone, as are those for what looks like a bond's or an option's key.

## What it costs

A script that ran a bare `draft` and `create` stops, with the three questions. A wrong answer is now believed: under `--multiplier 1`,
a bond's CUSIP raises no doubt, where it did under no multiplier. A feed that 0.6.0 drafted keeps its guessed currency and marks until `kestrel schema --apply`.
