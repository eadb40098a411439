# What the reader does not understand is a doubt

## The problem

For three releases new files gave new wrong totals that were called complete, and each time more words went into the lists. The lists named
what is dangerous, and a check gave up on anything else.

## Options

| Option | Why not, or why |
|---|---|
| More dangerous words | A model tester found 13 new kinds in an hour. |
| Refuse every unknown column | Most brokers' exports have one, and their own values show that the reading is right. |
| Find prices and values by arithmetic between columns | Not built. It needs both columns, and a cost times a quantity fits as well. |
| Let the feed's value decide | Chosen. The reader notes what it did not understand. The line counts if a figure in its row bears the feed's value out. |

The new lists name what is harmless, so a missing word costs a question. A value cannot show a side, so unknown codes need a negative quantity
or a total that adds up. For converted values we could have used the feed's rates, but most feeds have none. A table of rough rates, trusted
to a factor of 2, is enough to tell a rate from a factor of a hundred. It never enters a total, and a currency that has moved further costs a question.

## Results

The 13 cases hold. After the first version passed them we wrote 65 more small files, all model-labelled. Of 23 ordinary ones, 6 were asked about
and 1 refused for its header, as before. Naming more harmless headers left 2 that are asked about: quantities of 1 and 2 under `Position`, and a second
table titled with one unknown word. The 42 doubtful ones showed further gaps, which became `Doubt.ACheckThatCannotBeMadeHasNotPassed`.
Of 200 variants of three samples, none gave a wrong complete total.

## What is still assumed

In each row, one file has both meanings, and nothing in it or in the feed tells them apart.

| File | Read as | Could be |
|---|---|---|
| `AAA,5` twice | Two lots | A position and its one lot |
| A purchase of 10 and a sale of 4 | 6 | The end of a longer history |
| `XS0000000001,5000`, with no multiplier in the feed | 5,000 units | A nominal amount, priced in percent |
| One unknown word in every row of a column | A description | "Sold" |
| Unknown words above the first table, or two capitalised ones above another | A name | "Short positions" |
| Weights that add up to less than 100% | Shares of a larger whole | A file that lacks rows |

Two limits are of tolerance. A lone value bears a line out within a factor of 2, and a price or a value contradicts it from a factor of 8, since files
may be old. So a split of 4 for 1 since the export goes unseen. A total across currencies is doubted only if it is over twice what its lines could give.
