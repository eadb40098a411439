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

## The third pass

A tester's signs and bonds showed that the rule still had holes, so we listed each place where a cell, a column or a row is passed over, or a
check is skipped, and wrote a file for it.

| Passed over | Now |
|---|---|
| A mark with no letter or digit | It is not understood, like a word. A dash is a minus beside a plus, beside blanks in an unknown column, or under `Sign`, for cash too (`marks.cpp`). |
| Cells under a header that is understood, or a second quantity's | A header of amounts or dates does not vouch for codes or flags. No header vouches for what stands against `Long`. |
| Codes with digits, and one code in every row | 2, 1.0 and (1) are codes too, and `S` alone is a doubt. |
| Codes in a file with sides or signs | Those show the side, but not that a row is held. Flags, and dates in only some rows, need a total or a gain. |
| Codes in a file whose total adds up | A total does not excuse single letters or a `Sign`, since unsigned values add up too. |
| A side that is a mark, or advice under `Action` | A doubt |
| A multiplier that is no positive number, and the sign of a price or of a second value | A doubt |
| A name, a second description, a note or a class | A name is an issuer and a tail. A coupon, a date, a strike or a word for another security needs a price within 25% of the feed's, or a value for a bond. An unknown word after `Inc` needs a rough price, value or cost (`description.cpp`). |
| A coupon, accrued interest, a delta or a price in percent beside a ticker | The same |
| An ISIN or a CUSIP | A CUSIP's issue has a letter if it is a debt, and `XS` is a Eurobond. Round thousands of a bare number, or under `Nominal`, at a price near 100 need a value. |
| A default multiplier of 1 for a record that lacks its own | It is no evidence for a bond or a contract. |
| The exchange | One that trades in another currency than the feed's needs a price or a value. |
| Words beside cash | Debit, loan or `DR` with a positive amount is a doubt, and opening cash is not held. |
| Notes, headings, titles with amounts, and totals' labels | They are read for shorts, sales, omissions, counts, holdings and failures. A note on the quantities, and a heading in the column of accounts, must be understood (`remarks.cpp`). |
| A heading straight below that of the shorts | It is within it. |
| Rows below a file's only total | A doubt |
| A further table taken for trades or reference data | It is a doubt if it has market values, a number that could be a quantity, or types that are no trades. |
| A list that repeats as a whole, and a model beside a real account | A doubt |
| Weights, if a line has none | That line's value must be able to fill the gap. |
| A total such as `$1.2M` above the table | A doubt |

These are still passed over, and cannot change a total.

| Passed over | Why |
|---|---|
| A column in `--ignore-columns`, or a row outside `--only` | The user said so. |
| A row with no quantity and no figure that is a section, a page number or a date | It holds nothing, and is read as a remark. |
| Lots that add up to their position, and totals that add up | The same units are counted once. |
| Prices, costs, gains, times and identifiers under known headers | They never enter a total, and are held against it where they can be. |
| A table of trades beside one of positions | Its trades are in the positions. |
| A line of no quantity or no price | It is worth nothing, or is not valued. |

| Option for names | Why not, or why |
|---|---|
| Compare with the feed's name | Names air slowly or not at all, so a total would change when they came. Two sources also spell one name differently. |
| Every word must be known | An issuer may be called anything, and `CVS Health` has the shape of `IBM Warrants`. |
| Read the tail and the figures | Chosen. Of 9,243 real names in Nasdaq's list, each with a quantity alone, 449 are in doubt. Nearly all are notes, units and warrants. None of the S&P 500's is. |

We wrote 46 ordinary files and 74 tricky ones before the change, all model-labelled. The tricky ones were aimed at the list above, and 72 had a wrong
total that was called complete. 4 ordinary ones were refused or partial. A further 116 probes then passed about 60 times, and 105 ordinary ones drew 45
questions. We mended most of both, and the rest are below. The 50 and 87 files that we kept in `tests/holdings` are all right or in doubt as they should be. They
shaped the rules, so they overstate how well new files will do. Of 362 variants of six, none gave a wrong complete total.

The cost is a question where a file has no prices and an odd name, such as `US Aggregate Bond`, or has no gains or total and an unknown column of
1 and 2 or of stars. Reading 100,000 wide rows took about 4 s, where it took 3.

[A fourth pass](bugs/holdings-notes-and-classes.md) turned the default round for notes and sentences.

## What is still assumed

In each row, two owners could save the same bytes and mean different things. Nothing in the feed tells them apart, so any reader must be wrong for
one of them, or ask both. The first meaning is by far the more common. Where a word that we do not know would tell a person, a longer list would help.

| File | Read as | Could be |
|---|---|---|
| `AAA,5` twice | Two lots | A position and its one lot |
| A purchase of 10 and a sale of 4 | 6 | The end of a longer history |
| `CCC,5000`, or an ISIN with 2,500, and no multiplier in the feed | Units | A nominal amount, priced in percent |
| `CCC Sprinter`: a name with no legal form, figure or known word | A company, as `CVS Health` is | A certificate |
| `Recibo Gamma Inc`: an unknown word before the issuer | A company, as `Walt Disney Co` is | A receipt |
| `BND,Bonds,100`, in a feed with no names | A fund of bonds | 100 bonds of that issuer |
| A preferred share within 5% of the price of its ticker, or at its very price if the ticker is short | It has that ticker | It is listed under its issuer's |
| `Gamma ADR` under the ticker of a share in dollars | What the feed has under it | Its receipt |
| A sector, a style, a country or a rating of two codes | Just that | Sides under a misleading header |
| Two symbols, each under its own date | Two purchases | Two days' statements |
| `Proposed Portfolio` above the only table | The portfolio to value | Not yet held |
| A right value, and one unknown word in every row or above the only table | "Share", or a bank | "Sold" |
| Right values, and unknown words in a file that has signs or sides, or flags in one that has gains or a total | Kinds of share | Open and closed |
| A right value, and an unknown number beside it | A statistic | More shares, which the value leaves out |
| Two capitalised words as a title | A person | "Lyhyet Myynnit" |
| A notice or a long text, or a note beside a value, with no known word | A disclaimer | "These are all sold" |
| A plain `Price` of 0.83 and no value, where the feed says 10 | A purchase | The price before a reverse split |
| A price of 15 where the feed says 10 | A fall | A split of 3 for 2 |
| A total in a currency for which the file has no rate, 20% above the lines | Another rate | A missing row |
| One line in each account, with weights of 10% and 20% | One position across accounts | An excerpt |
