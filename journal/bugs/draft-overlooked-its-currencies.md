# `draft` overlooked a column of currencies, and let the columns of its own rules slip

**Found by** a model tester, on real processes. Each gave a wrong and complete total, and 0.5.0 has them all.

| How it showed | Cause | Fix |
|---|---|---|
| Dollars and yen under `Valuta` or `Listing Currency` were added into one total. | Currencies were found by a short list of headers alone. | The list is longer. Without such a header, any column of several currencies means that no rules are proposed. |
| `Price Chg` and `price_low` were taken for the price. | Any three letters after "price" passed for a currency's code. | Only a code does. |
| A fund's whole `NAV` stood in for a blank price. | A fallback was chosen by its header alone. | One that is mostly over tenfold from the price is left out. |
| A roll whose `CRNCY` or `Mult` had slipped by a row was loaded. | Steady columns had a shorter list of headers than the rules had. | The fields that the rules name as currency, multiplier or name are steady. |

**Cost.** [Some sound files were refused.](aliases-and-sound-holdings.md) Schemas and sources that were drafted earlier stay as they are.

**Tests.** `Draft.OverlooksNoColumnOfSeveralCurrencies`, `Draft.TakesNoOtherFigureForAPrice` and `Draft.TakesTheColumnsOfItsRulesForSteady`.
