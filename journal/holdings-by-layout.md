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
  No currency's unit is worth five dollars, so such a ratio is now refused. A bond in yen beside values in dollars still passes.
- Remembering every confirmed symbol as beyond doubt turned `USD` cash into the fund `USD` once its row's wording changed.
