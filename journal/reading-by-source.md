# Reading a file by its source

**The problem.** The importer of 0.4.0 decided afresh for every file where its table lay, which rows were remarks, what
its units were and which field a column meant. That took 5,600 lines of word lists and thresholds. Each new rule closed
one misreading and refused some ordinary file, and the README still listed five ways to store a wrong value. Two more
were found in the field. A vendor's 2147483647 for "no value" was drafted as a multiplier, so one future was worth 10.7
trillion in a complete total. In a file with no header, tick and lot changed places with status 0.

**The choice.** The guesses are made once, written down as a source, and printed. The reader compares a file with that
source, and knows no word but the names of months in `<date>`. Drafting is a part of its own that links the reader, so
the build keeps the reader and the loader from including it.

## Options

| Question | Options | Choice |
|---|---|---|
| Columns in another order | Map them by name, or refuse | Refuse. Repeated names and files with no header have only their order, and one rule is easier to trust than two. |
| Another separator | Guess it from the rows, or try each against the source | Try each. The header decides, so nothing is guessed. A new separator often brings the other decimal mark, so `1.234` then needs proof. |
| A key's pattern | As tight as the first file, or as loose as codes are | Loose. From `AAPL` and `MSFT`, a tight one would refuse `BRK.B` the next day. It still refuses what spreadsheets and remarks make: small letters, spaces, `'`, `#` and `+`. It fixes a length only beside leading zeros. |
| The engine for that pattern | `std::regex` or RE2 | RE2, which gRPC already brings. An operator's pattern cannot make it backtrack. Line patterns use neither, since the terminal library has them too. |
| An expiry | Propose a column by its name, or never | Never. It deletes records, and `create` applies its draft unread. |
| A mark among multipliers | Propose no rule, or blank the mark | Blank it. With no rule, each contract would count once in a complete total. With no value, its line is unvalued. |
| A decorated header, such as `Bid (USD)` for `bid` | Match it, or ask | Ask. `cap (juta)` looks the same, and is in millions. |
| A file with no header and no steady column | Refuse it, or let the source say so | `nothing_steady = true`. Drafting wrote that by itself at first, so swapped columns passed. Now every column is steady until the operator says otherwise. The real KOSPI quotes have no such column. |

## What was measured

A sample of five records was saved again in 76 ways, and read through the source of the original. Two were misread in
silence, and both are now tests. A spreadsheet's day number 46010 became that many nanoseconds, which as an expiry would
have deleted a dropped key at once. A space after each separator stayed in the text. The first had been a check of
0.4.0 that was too hastily narrowed to eight digits or more.

Drafting now reads a file several times: for its outline, its types, its rules, its source, and once through the reader.
On 500,000 records of 20 columns, in one run on three cores, `draft` took 2.7 s where 0.4.0 took 0.9 s.

The checks on values that stayed are those that a declaration cannot replace: a last cell that was cut, a time in 1970,
a price rounded to zero, and UTF-8 in a source with another encoding.
