# Three kinds of clear file are refused as ambiguous

**Open.** Each is the cost of an earlier fix. Nothing is loaded wrongly, and the message names the option. For each, the rule below was
weighed and not built, since it would turn a neighbouring refusal into a silent loss.

| File | Why it is refused | The rule, and what it would let through |
|---|---|---|
| With `--columns`, `RIC,Close Price,Shares` above numbers | Only its key is in capitals, [as in a record](first-record-as-header.md). | Take different words above every column of numbers for a header. That drops the record `CCC,no bid,no ask`, which even shares words with its columns' names. |
| `7201,1;2` under `code,tiers` | The semicolon leaves commas only inside numbers, so it is [a rival](separator-tie.md). | Let a first line without the rival decide. But `Kurse, heute` above `7201,1;2` is a title above numbers with decimal commas, and has the same shape. |
| `DXY,US Dollar Index,Index,Currency,USD,` in a table of text | It has two of the header's names, as [a second export's header](joined-files-in-another-order.md) has. | Ask for most of the names. Then a second header that shares two of six is a record, and the rows below it fill the wrong fields. |

**Tests.** The strict expected failures are `TwoReadings.OfAnUnknownHeaderAboveNumbersNeedNoOption`, `OfASeparatorThatTheHeaderLacksNeedNoOption`
and `OfARowOfTextWithTwoColumnsNamesRefuseNoRecord`.
