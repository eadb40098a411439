# One write froze a value against all later files

Model testers published one split with its previous close, or mended one price by hand. No later file set that value, and complete totals and changes rested on it.
With over 64 fields, a write of one field froze another that shared its bit. A feed from 0.6.0 refused its rolls for ever, even after a load had replaced every price.

The record of written values only grew, and had 64 bits for a key. It now has a note for each field that needs one, and a load that sets a value clears it.
A file with news for such a value is refused until the operator says which is right. See [the design](../origins-of-values.md).

The tests are `OneFact.OneWriteMakesNoStreamForEver`, `OneFact.TheMorningsFileLeavesAStreamedSplitWholeAndTheNightsAsksAboutItsClose`,
`WideSchema.AStreamHoldsNoFieldThatSharesItsBit` and `UpgradedLiveValues.TheDoubtEndsForEachValueThatALoadHasSetOrFoundRight`.
