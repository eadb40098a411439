# Holdings by layout

This supersedes [holdings-accounting](holdings-accounting.md), [holdings-doubts](holdings-doubts.md) and the entries on
holdings under `bugs/`.

## The problem

Release 0.4.0 read a holdings file by lists of words, and called a total complete when no word gave it pause. Four rounds
of mending grew that to 8,700 lines. Each new try still found a wrong total that was called complete, and 10 of 32 real
files gave no number at all. A word list cannot be finished, so it cannot carry a promise.

## The options

A prototype scored rules for completeness on 752 misleading files and 698 ordinary ones.

| A total is complete if | Wrong and complete | Ordinary, right and complete |
|---|---|---|
| No known word gives pause, as in 0.4.0 | 29 | about 690 |
| The file is standard, or its values are within 5% of the feed's | 175 | 324 |
| The same, with a stated total that adds up | 17 | 38 |
| **The file is standard, or a person has confirmed its layout** | 6 | 9, and the rest after one step |

A value cannot show that a line is short, sold or half owned, so arithmetic may only take a line out.

## The design

`valuation` reads by a layout and knows no words. It pins every column that has no role to the words and shapes that it had,
so nobody has to guess which columns filter. `proposer` guesses, with 180 words that a test caps. It links `valuation`,
and the build refuses the reverse. `settle` gives the proposer's layout only to a preview. A complete total always has the
reader's own result under a standard or saved layout, and the proposer can at most withhold it.

| Choice | Rejected | Why |
|---|---|---|
| The daemon keeps layouts for each calling user, whom the kernel names. | One folder for the machine; the browser's storage | The first lets one user make another's total wrong. The second does not serve the command. |
| A choice to skip or negate a listed security holds for that wording and quantity. | For its symbol | It would pass silently to any other file with `Symbol,Quantity`. |
| A layout with no header serves only files with mostly its symbols. | Any file of its width | Quantity and cost could change places. |
| Checks use the first price that a valuation saw. | The latest | A share that fell 45% left the total while it was watched. |
| A new name is news until the feed's name bears it out. | Checking once names arrive | A cold page showed Tesco at Tractor Supply's price, complete, for 9 s. |
| The code does not depend on the answers. | A hash of the final layout | Answering and confirming would be two steps. |

## What it gives

The files of the old tests were logged as those ran, and are now data in `tests/holdings`. Those of `portfolio_test.cpp`,
which did not value its files, were given totals or became unit tests. All are model-written, and the proposer was mended against them: its first
run had 654 of 684 ordinary files right.

| | Files |
|---|---|
| Ordinary, with the right number and every line valued at first try | 683 of 688 |
| Of those, complete with no step | 53 |
| Ordinary, with a question that must be answered | 303. Most were written to look suspicious. |
| Misleading, and wrong and complete at first try | 0 of 754 |
| With a known total, and right and complete under their true layout | 887 of 902. Eleven of the rest need a price or a row that is not there. |
| Misleading, and wrong after a confirmation that nobody read | 279 of 745 |
| The same, if every question also takes the guess | 636 of 745 |
| Misleading, and wrong at a desk that had confirmed all the ordinary files | 59 of 745 |

The last row is the design's limit. A confirmed column of numbers passes any number, so `Filled` may fall below its order,
and a new name passes beside a fitting price even if it says `SOLD`.

Of 32 new sheets in several languages, 14 gave the right number with every line valued at first try, and none was wrong and
complete. Row numbers were taken for quantities, and files whose symbols all needed aliases gave no number. Both were mended.

The two folders have about 5,000 lines, of which 1,000 are the pricing and waiting that were kept. The aim was 3,000.
A file of 100,000 rows and nine columns took 13 s at first try through a daemon, where 0.4.0 took 7 s by itself, in
single runs on a busy machine. It is read once for each step of the proposal.

## What failed

- A search for the choices that give each misleading file its true total found nonsense, such as negating the wrong row of
  a balanced book, or calling a bond cash. The true layouts were then written from what each file means.
- Values in an unnamed currency first excused any common ratio, which let a bond in percent through at 100 times its worth.
  No currency's unit is worth five dollars, so such a ratio is now refused.
- Remembering every confirmed symbol as beyond doubt turned `USD` cash into the fund `USD` once its row's wording changed.

## An independent try

A model tester wrote 30 files before reading the code, each with its next day's file, and drove the page in Chromium with
an honest owner's answers. After the mends it wrote 30 more, with more sides and statuses in unknown words. The next day's
file changed dates and quantities, and most had a new holding. All but one are in `tests/holdings/trials.txt`, at the unit tests' prices.

| Of 30 | First set, before | Second set, unseen | Both sets in the end, of 60 |
|---|---|---|---|
| The right number before any choice | 20 | 16 | 37 |
| Right and complete after the owner's choices | 28 | 29 | 59 |
| Wrong if only the open questions are answered | 2 | 0 | 0 |
| The next day's file needed no step | 18 | 26 | 59 |

Most wrong first numbers had a short, a sale or cash in words that the proposer does not know. Of the first set's two that
did not end right, one was the driver's typing, and in the other a second column of quantities displaced the first,
whose rows the driver then wrongly skipped.
`aapl 10`, with only a space between, still gives no number.

| What broke | What was done |
|---|---|
| `Vendita` and `Blankad` were counted with no question, and a title in an unknown language would have been skipped. Notes and names were pinned, so each new holding needed a step. | A column whose words differ has an open role, and so has one of unexplained whole numbers. Each title among the holdings is asked about. Ordinary files with a question rose from 303 to 377 of 688. |
| Opening a line's menu selected its last choice. Confirm could be pressed while names were awaited, though the daemon refused it. | Both were mended in the page. |
| A gain headed `+/- value` was taken for values, so nothing was valued. | Converted values must have one ratio in half of the rows. |
| A bond in yen passed as a rate of exchange. | A rate may not be exactly 0.01, nor five times from the currencies' orders of magnitude. |
| Two dated cash lines shared a choice. | A line with another date has a wording of its own. |
| 100,000 holdings and a title were refused. | Only lines with a quantity count. |
| On a busy machine the page started a slow file again for ever, and 500 rows of menus made it go stale. | It waits twice as long each time, and draws at most 80 rows until asked. A row's wording is kept, which took 100,000 rows from 14.3 to 10.1 s of CPU, and 10 MB of notes from 7.5 to 3.7, in single runs. |

At a desk that has confirmed every ordinary file, 60 misleading files were wrong and complete by this tester's count, and
53 are now. A test holds that figure. Four rules were added: a changed name is news, the last total must follow every
security, `100%` is pinned as written, and a column that equalled the quantity pins each exception. Most of the rest have the very
shape of a file that the desk confirmed: a date of vesting (10), a number in an unread column (11), a bond under a class that
was confirmed for funds (8), or a value that the owner chose not to read (6). No rule without words was found for those.

A cold page never showed Tesco as complete, a silent publisher made the total partial, `CASH,USD` was not valued, and a share that
fell 45% stayed in. It left the total, which was then partial, whenever the watch started again. Opening the review no longer starts it
again, but a reload or another currency does.
None of 64 variants of a standard file gave another complete total.
