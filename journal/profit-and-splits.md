# Profit, splits and saved portfolios

## The problem

A column of costs was accepted and ignored. A 2-for-1 split halved the total of an open watch, which stayed complete. A spreadsheet could not value
holdings, since that took a `POST`. The options below were reasoned, and only the chosen ones were built.

## The choices

| Question | Chosen | Rejected |
|---|---|---|
| Which column is a cost? | One that is declared `cost` or `unit cost`. The standard format defines four of its headers so. | Proposing it from headers, which needs a word list. A bare `Cost` means either, so it stays unused. |
| Is that a new role? | It is a listed column with a meaning, so a word such as `SOLD` in it still raises a question. | A role of its own, whose cells nothing would check. |
| A line with no cost | The total has no cost and no gain. | A sum of the other lines, which would pass for the whole gain. |
| How old are the holdings? | Their owner says, with `--as-of`. Without it, a line with any action is not valued. | The file's time, which a copy renews. A price in the file, which confirms nothing elsewhere either. |
| An action that is dated by a bare day | It lasts to the end of that day. | Its midnight, which is before a file of that morning, though the prices may change at noon. |
| An action that is dated in the future | It counts at once, since its publisher writes it with the adjusted prices. | Waiting for the day, which misses a split that is sent the evening before. |
| Terminals of 0.6.0 | They skip both rules, and still halve the total. | A rule that they refuse, which would stop every valuation there. |
| What is saved for a sheet? | The file's text and options, beside the user's layouts. It is read afresh at each `GET`, under the layouts of that moment. | The parsed holdings, which would miss a later correction of a layout. |
| Does an empty file mean the saved one? | No, that takes an option. | It would value old holdings for a download that was cut to nothing. |
| A stale terminal | A `GET` fails at once. | Waiting for the usual minute, in which the sheet shows its old numbers. |

## What it costs

These are the median and the worst of five `GET`s of a saved portfolio as CSV, in milliseconds, on a cached feed of 60,000 records with a previous close and one identifier.
The server, the daemon and the client shared three cores of a busy machine. The other interfaces were not timed.

| Holdings | Keys | Keys and costs | Undeclared symbols and costs |
|---|---|---|---|
| 10 | 1.5, 1.9 | 1.5, 1.6 | 5.9, 6.5 |
| 500 | 4.3, 6.9 | 7.4, 8.4 | 15.0, 16.6 |
| 50,000 | 842, 969 | 1,021, 1,072 | 1,530, 1,547 |

## What is left

Cost and gain convert at the present rate, so they leave out what the currency has gained. The day's change assumes that each line was held all day.
No real spreadsheet was tried.
