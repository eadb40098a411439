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

## The second pass

Model testers then found eleven more wrong totals. The first pass had turned the default round only for numbers under a wholly unknown header.
Everywhere else one known word still excused the rest. We went through each place where something was passed over.

| Passed over | Now |
|---|---|
| A header with one harmless stem, as `Lot Size` and `Realized P/L` have | Every word must be known (`vocabulary.cpp`). |
| Words and dates under an unknown header, unless they were two to four codes | Each needs the row's value, unless the column holds names or repeats the signs (`unread_words.cpp`). |
| The other columns of a file with no header | They are unknown columns. |
| A title above the first table, or one with a digit | Every word must be known or part of a name (`titles.cpp`). |
| Costs and gains | Value less cost is a gain in any language, and its sign shows the side (`gains.cpp`). |
| Weights | They must add up, and fit the feed's values (`weights.cpp`). |
| A total's figures outside the column of values | Each must be the sum of its column. |
| A total across currencies, if under twice the lines | It is checked both ways, by the file's rates or to 25% of its foreign part. |
| An amount beside a word such as `Portfolio` | Only digits with no cents are an account's number. |
| A price up to 8 times off | A share may fall 1.8 times and rise 2.8 times. Splits of 2 for 1 are common, and reverse ones are nearly always larger. |

Doubting every unknown word even beside a right value was rejected, since nearly every export in another language has one. We wrote 55 ordinary files and
70 treacherous ones, all model-labelled. The first version asked about 4 of the 55 and passed 12 of the 70. Now it asks about none, and passes 6, each
with a value of its own that agrees with the feed's. A further 46 ordinary files then drew 15 questions, of which one remains: an account's number
written as `123.456.789`. The rest are in `exports_test.cpp`. These files shaped the rules, so they overstate how well
new files will do. The cost is a question for a file that has an unusual header and no values, and for one so old that a share has nearly halved.

## What is still assumed

In each row, one file has both meanings, and nothing in it or in the feed tells them apart.

| File | Read as | Could be |
|---|---|---|
| `AAA,5` twice | Two lots | A position and its one lot |
| A purchase of 10 and a sale of 4 | 6 | The end of a longer history |
| `XS0000000001,5000`, with no multiplier in the feed | 5,000 units | A nominal amount, priced in percent |
| A right value, and one unknown word in every row or above the only table | "Share", or a bank | "Sold" |
| Right values, and unknown codes in a file that has signs, sides or a total that adds up | Kinds of share | Open and closed |
| A right value, and an unknown number beside it | A statistic | More shares, which the value leaves out |
| Two capitalised words as a title | A person | "Lyhyet Myynnit" |
| A sentence, or a note in a row, with no known word | A disclaimer | "These are all sold" |
| A plain `Price` of 0.83 and no value, where the feed says 10 | A purchase | The price before a reverse split |
| A price of 15 where the feed says 10 | A fall | A split of 3 for 2 |
| A total in a currency for which the file has no rate, 20% above the lines | Another rate | A missing row |
| One line in each account, with weights of 10% and 20% | One position across accounts | An excerpt |
