# A value excused what takes from a line, and an accent switched the check of names off

**Partly open.** Model testers found these. Each was a wrong total that was called complete. Every change below only makes a total partial,
but for the drafted rules in the last row.

| How it showed | Cause | Now | Test in `WholeFiles` |
|---|---|---|---|
| `Sold Qty`, `Cancelled Qty` or a lower `Remaining Qty` beside a value | The value excused any second count, though it is the same under both readings. | A count under a header that is not understood is a doubt. It passes if it is 0, exceeds the quantity, or the row's counts net to the quantity. | `AColumnThatTakesFromALineWithAValueIsInDoubt` |
| `Share` of 50%, `My Share` of 1/10, `Ownership %` of 0.5 | Only a header such as `My Share` made a stake, and a fraction had one digit. | Round parts are a doubt unless they are the lines' weights. | The same |
| `Fill Qty`, `CumQty` or `Traded Qty` of 0, `Qty Not Filled` of `All` | They were not taken for fills. | They are. | The same |
| `Contributed to a fund`, `Converted to cash` | [The last fix](fills-notes-and-last-rows.md) let any participle before `to` pass but three. | What follows `to` must be an account, a plan or a class. | `ANoteOfWhereALineStaysIsNoDoubtBesideAValue` |
| `Sold At`, `Avg Sell Price`, or `Sell` in some lines | Only whole headers were listed. | A word of sale counts with any words for a price, or where only some lines have a figure. | `ALineWithAPriceOfSaleIsInDoubt` |
| A rebalancing sheet's `Sell` made a short. | Only `Action` beside market prices was doubted. | So is any loose header beside targets, weights, a market value with no cost, or a long's gain. | `AdviceToSellMakesNoShort` |
| `Kappa Pétrole SA`, `Kappa S.A.`, or `Coterra Energy` for the feed's `Contura Energy` | A name with an accent was not compared, dots hid a legal form, and any shared word passed. | Latin letters are compared without accents. Names must share a first word, or two others. | `AnotherCompanyIsInDoubtWhateverItsAccentsOrItsTrade` |
| An award with a `Vest Date` to come | No date was read. | It is held against the time of the prices. | `AnAwardIsNotHeldBeforeItVests` |
| `BTC,0.5` as the fund BTC, `ES,2,5950.25` as a share, `Long Call`, `Exercise Price` | Nothing was held against the feed. | The feed's name, or a cost of over 50 times its price, is. The last two mark contracts. | `ACoinOrAContractUnderASharesTickerIsInDoubt` |
| `REFEX,Corporate Bond,250`, and a fund's own bond at 98.5 | The ticker outweighed the feed's name, and the price had 25% of room. | The feed's name counts, and the room is 5%. | `ABondOfWhatSeemsAFundIsNotValuedAsShares` |
| `Forward with Beta Bank` as cash | Any other word made it cash. | A contract with a party is a doubt. | `AForwardWithABankIsNoCash` |
| `draft` valued `Price (GBp)` or `Price USD` in the currency of another column. | Only a code in brackets was read. | The price's own currency counts. Under a title in pence, no rules are proposed beside such a column. | `Draft.TakesThePricesOwnCurrencyBeforeAColumnOfCurrencies` |

## Counts

We wrote 123 ordinary files before changing any code, and 31 more as the rules grew. All are model-written and model-labelled.
With the feed's names, 150 were complete before and are now, and they are `tests/holdings/named.txt`. The other four were partial and still are.
The files shaped the rules, so they do not say how a stranger's will fare.

Of a model tester's 155 files, 49 were wrong and complete, and 4 are. Two real index funds' files give what they gave.
With their figures removed and held against Nasdaq's list, each has one more doubt, and it is right: the ticker had passed to another company.
The names of 3,308 Indian listings on two exchanges have no new doubt.

## Cost

These are now partial, and the message names the way out:

- A harmless second count under an unknown word, if it does not exceed the quantity.
- Halves and quarters in percent under a header with no known word.
- A rebalancing sheet with a `Sell`. Reading it as advice would be a guess too.
- A company with no figures whose name has an accent or `S.A.`, and is a former or a trading name.
- A few units of a share that has lost 98% of its cost, in a file with no prices.
- A vested award whose date could as well be a day to come, as `01/09` can in June.

## What failed on the way

- A first word had to be shared whole, which doubted `Sté Générale` and `CWLTH BANK`. Its abbreviation now counts.
- `CreationUnits`, `Shares to Buy/Sell`, `Price/Sales` and `Converted to Class A` were doubted. So a list of harmless words is still needed, but a word that it lacks costs a question and no wrong total.
- `Withheld` passed as `with` and `held`.

## What is left

Each line on the left has the same shape as an ordinary one. Only a dictionary tells them apart, or nothing does.
Each is an expected failure in `WholeFiles.*`, and the manual states the assumption.

| Wrong and complete | Ordinary |
|---|---|
| `TSCO,Tesco PLC` without the feed's names | The same line, for a feed of London's shares |
| Another company in another script, or with no legal form | `AAPL,苹果`, `KO,Coke` |
| `Recibo Apple Inc` | `John Deere & Co` |
| `Bequeathed in May`, or 4 under `Luovutettu`, beside a value | `Renamed in 2022`, 4 under `Yrs` |
| `Beta Bank Forward` as cash | `Brought Forward` |
| The title `Creation Basket`, the account `Spread betting` or `Coinbase`, the strategy `Iron Condor` | `Anna Schmidt`, `College savings`, `Schwab`, `Dogs of the Dow` |
| A closed deal's `Open Price` and `Close Price` | An open deal's, with the day's close |
| An option's `Grant Price` | A share award's |
| The future `CL,Commodity` | The miner `FCX,Commodity` |
| A fund's own bond with no price, at the fund's price, or only classed as `Fixed Income` | The fund |

A watch, and a valuation with `--no-names`, could leave each named line unvalued until the feed's names air. That would make every plain list with names partial for up to a cycle, or for good in a small cache, so we did not.

`draft` sees only the names of columns, so it trusts a column of currencies beside `Price ($)`, and takes -1 for a price. A Canadian list has the first, and a spread can have the second. See `Draft.ProposesNoRuleThatMisreadsAPrice`.

We tried no fix for these needless doubts, which now have expected failures: `3x Semis`, closed-end funds such as `MFS Municipal Income Trust` in round thousands,
a record whose name starts with `# `, and a first key such as `AAICpB` under remembered `--columns`.
