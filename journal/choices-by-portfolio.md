# A choice belongs to its portfolio

## The problem

For the third release running, an answer about one holdings file gave another a wrong, complete total. A model tester found four ways in 0.6.0.

| The answer | Another file then got | It should have got |
|---|---|---|
| `Short` on a row of cash is "owed USD" | 15,990, with its short shares as cash | 13,000 |
| `CASH` is dollars | 10,300 USD, with 300 euros as dollars | A question |
| `SAN` is `SAN.PA` | 101,000, with Santander priced as Sanofi | 4,500 |
| A column of prices is free | A column of days as its prices, under the old code | No prices |

A confirmation saved one layout for a header, and the proposer judged which answers "would mean the same in anybody's portfolio".
It did so from words and from the shares' currency. Each release had added conditions to that judgement, and each left a way through.

## The options

1. **More conditions.** This is what had failed three times.
2. **Keep only a portfolio's choices, and lay them over the shared layout.** A later change to the shared columns would then
   change a confirmed portfolio's total without a word. It also needs a merge at every read.
3. **Save the whole layout for the portfolio, and share a part of it.** We chose this. A file is read by one layout, as before, so
   confirming one portfolio cannot change another's reading. What is shared follows from the kind of each choice, and from no word.

Only the third was built.

## How a portfolio is known

By the name that its owner gives, or else by a hash of its rows. 0.6.0 used symbols and quantities, less those that looked like cash.
That needed the word "cash", made two owners of the same shares one, and could be computed only after a layout had been
chosen. The hash is known at once, so a call loads only its own portfolio's files. The cost is that a file with no name
asks again when only its prices have changed.

To forget is not enough. `BBB,5` that was chosen as a short is a standard file, so after a trade it would count as long, and be complete.
The shared layout therefore lists, under `asks`, what any portfolio has chosen about. That raises a question and never answers one.
We first meant to find these in the other portfolios' files, but those are bounded in number, and dropping one would have dropped its questions.

## What each change gains

These are the tests that fail when that change alone is taken out. `tests/planted_bugs/totals.toml` has each.

| Change | Test |
|---|---|
| A word shares only its sign | `Portfolios.RowsThatOneLeavesOutAreAQuestionForEveryOther` |
| A choice on a word of cash holds only on the rows that were shown | `Portfolios.AChoiceOnShortCashReachesNoShortShares` |
| `asks` | `Confirming.AChoiceOnOneRowPassesToNoOther` |
| A layout of format 1 is nobody's | `EarlierLayouts.AskAgainAboutEveryOtherChoice` |
| A code covers no guess that an answer led to | `Codes.CoverNoGuessThatOnlyAChoiceHasLedTo` |
| A total is the kind of sum that was confirmed | `Minus.OfATotalAloneIsAskedAbout` |

Of the tests' 688 ordinary files, 683 give the right number at first try, and 50 are complete. Under the layouts of all of them, two misleading files
pass where three did. With a name, the next day's file of every trial needs no step. With none, 21 of them asked again.

The guesses about a cash line's currency, a year in a label, the word "cash" in a symbol, and the names that an alias may take are gone.

## What failed

- We first gave rows of one wording only choices for their exact amounts. Two trials then asked every day: one has a line of cash
  below each account's title, and one has two lots under one alias. A row's key now has its title, and rows alike keep a choice that they share until their number changes.
- We shared every `count`, and every title that is skipped. A model tester then counted `Short` beside -5, where that is right, and another
  portfolio's `Short,4` became a long. Such a choice is now shared only as far as a row has shown it.
- With one list of asks for choices and aliases, a firm's file of aliases silenced the question about a short. They are listed apart.
- An answer on a column used to steer the guesses about the others. Without that, a table that was guessed to hold nothing needs two answers, where it needed one.

## A sign that the file does not show

A named portfolio that closed a short and later bought that symbol, in a file that marks neither, kept the minus. The choice held for any amount,
which is more than had been shown. These options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Bind the minus to the whole file | Every trade in any other share would ask about every short. |
| Forget it when the row leaves | A short that is opened again would count as long, and be complete. |
| **Bind it to its quantity, ask when the row leaves, and keep a closed row that asks at its return** | Chosen. It removed a condition from the proposer. |

`minus below` over cash alone had the same cause. A layout now lists each title whose choice no row has shown, and asks at the first that does.
That also covers a skipped title over rows that were all negative. Of the 688 ordinary files, 683 are still right at first try, and no trial's next day needs a step.

## Choices that decided nothing

Before the release, a model tester found three more ways in which one confirmation gave another portfolio a wrong, complete total.

| The confirmed file | The cure |
|---|---|
| A word was counted, or a title skipped, on rows that another choice had skipped or negated. | A row shows a choice only if it was in fact counted as a long. |
| A skipped title stood just above another, so its section was empty, and the next section's rows were taken to show it. | It is untried until it has rows of its own, and the shared layout now keeps that list. |
| A role, such as `subtract`, was given to a standard header. | Another portfolio's file is unconfirmed if the standard format gives it other quantities. |

The first try asked too much, and two older tests failed. So a subtitle below `minus below` still counts as shown. And a line above the header that stands just above another is asked about only if holdings come between the two, since a later file may simply lack the second.
A second model tester found that this asked at every new short about a word that stands only on shorts. So such a word is now untried, like a title, and is asked about at the first row that counts as a long.
That tester also filled an empty section below a subtitle, and switched off the standard format's checks for everybody with `Price=free`. Both now ask. With truthful answers it found no wrong total in 1,950 generated files.
So does a word's `minus` whose rows were skipped or negated by another choice. A mistaken role on a column of zeros is still shared, since roles are what a layout is.
A file in the standard format is asked for its own portfolio's decimal mark. With no name it is thus asked at every file whose figures all fit either mark. We preferred that to a total that is a thousand times too large.

## A key that is another record's ticker

A symbol that was a key was never sought among the identifiers. To read the header would be a guess, so a column can now declare `key` or `identifier FIELD`.
One that declares neither is sought in both, and a symbol that two records have is not valued. The cost falls on feeds with identifiers:
such a file waits for the search, and is partial on a terminal that does not hear every channel, until its column is declared.

## What is left

A short that becomes a long of the same quantity between two files has the same bytes in both. Cash that was chosen as owed held for any amount, until [a later change](supplied-signs.md).
