# A sign that the file does not show

## The problem

In a named portfolio, cash that was confirmed as `owed`, and a row that was given `times -1`, kept that sign at any later amount. A margin loan that had turned into a credit gave a wrong, complete total.
A model tester then found three more choices that outlasted what had been shown. The options were reasoned, and only the chosen ones were built.

## The choices

| Case | Chosen | Rejected |
|---|---|---|
| `owed` or `times -1` on a row | It holds for the amount that was shown. Another amount asks one question, which offers the earlier answer. A written minus, or a word that is `minus` in a column of sides, needs none. | Trusting a label such as "owed", which is a word list. Asking only after a large change, which is a threshold. |
| `owed` on a word of a listed column | The word is the file's own mark, so its amounts may change. | Binding it to its amounts, which would ask daily about every column of sides. |
| A short whose value turns positive, or whose cost changes, at the same quantity | Both are part of the amount that was shown. | Binding it to the whole line, which changes with every price. |
| `--as-of` in the future, which hid every split until then | It is refused. An action that is not over is named, as `AAA@2026-01-31`. | Cutting it to the present, since a saved date would then cover later actions as time passed. |
| A saved portfolio under the choices of a later file | Confirming another file under its name makes the saved one refuse, until it is saved again. | Saving the layout with it, which would miss a correction. |

## What it costs

Somebody whose broker writes a loan with no minus answers one question on each day that it changes.

## What is left

A second action of one key on one day, dated only by that day, looks like the first. No reader of the record can tell: one split of four for one leaves the same record as two of two for one,
and only in the second case is a quantity that allows for "the split of that day" out of date. So it is a limit in the promises. A publisher that writes each action's time avoids it.
Binding `KEY@DAY` to the previous close was rejected. A feed need not have one, and it would not help somebody who first asks after both splits.
