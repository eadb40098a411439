# Fills were misread, and notes and last rows were doubted needlessly

**Partly open.** A model tester compared the builds before and after the rules for [holdings](holdings-rules-that-overreached.md) and
[trailers](trailers-in-other-forms.md), on model-written files. The first two rows below were wrong totals that were called complete.

| How it showed | Cause | Now | Test |
|---|---|---|---|
| `Filled` of -20 or (20) beside `Qty` of 20 was added as a purchase. | The fill's sign was ignored. | A minus on the fill alone is a doubt. | `WholeFiles.ASaleWhoseSignIsOnlyInTheFillIsNoPurchase` |
| `Non-executed Qty` or `Qty to be executed` that equalled the quantity counted as filled. | One word of the header was read. | Under `not`, `non` or `be`, any number but 0 is a doubt. | `WholeFiles.WhatIsYetToBeExecutedIsNotFilled` |
| `--footer-rows` was advised for a subtotal above two sparse records, and dropped both. | The advice covered every row that might be a trailer. | It is given only for the last row. | `OddRow.AboveRecordsIsNotCalledAFooter` |
| One blanked name in the last two rows refused a load. | It counted as a renaming and as a gap. | It counts once if the price stays near the record's. | `OddRow.IsNoneThatLosesItsNameAtItsUsualPrice` |
| `Converted to Roth` beside a value was partial. | Any unknown participle before `to` was a parting. | Only `gifted`, `transferred` and `sold` are. | `WholeFiles.ANoteOfWhereALineStaysIsNoDoubtBesideAValue` |

## Cost

- `Bequeathed to Ann`, beside a value or in every line, passes as it did before those rules.
- `Filled` of -20 beside `Qty` of 20 is a doubt also when a side says that it is a sale.
- For a trailer of two rows, the message advises removing the first. `--footer-rows 2` still works.

## What failed on the way

The first test of the sale passed without the fix, because its only line was doubted for another reason. It now has the tester's form.

## What is left

Some of these were [fixed later](holdings-deductions-and-accents.md).

No fix was tried for these, since each needs a new rule and no tester could have checked it. The first test has since become a plain one, and the others are expected failures.

| File | Result | Test |
|---|---|---|
| Beside a value: `Sold Qty`, `Cancelled Qty` or `Unfilled Qty` that equals the quantity, `Share` of 50%, `My Share` of 1/10 | Wrong and complete | `WholeFiles.AColumnThatTakesFromALineWithAValueIsInDoubt` |
| `Transferred to IRA`, `To be classified` in every line, a price under `Executed` | Partial | `WholeFiles.AHarmlessNoteOrColumnThatSoundsLikeAnotherKindIsNoDoubt` |
| A renamed last row that has no price or is out of order | Refused | `OddRow.IsNoneThatIsRenamedAndHasNoPriceOrIsOutOfOrder` |

These have no test of their own:

- `Ownership %` of 1 and 0.5, meant as fractions, is valued whole.
- `SOXL,3x Semis` is partial without figures. So were 47 of 739 bond funds under their own names, at 2,000 shares under `Fixed Income`.
- A file with tabs that has three decimals beside `14.20` is refused until `--decimal-mark` is given.
- With remembered `--columns`, a first key such as `AAICpB` is refused as a header, and the message offers no `--keep-line`.
