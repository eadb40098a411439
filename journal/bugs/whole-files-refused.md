# Whole files were refused for their titles and trailers

A model tester found this. The checks for a short file refused 13 ordinary files that 0.3.0 took, such as one under
`Instrument records for 24 Feb 2025`, or one that ends in `Error count: 0`.

Any number on a line with a word for records was a count, any word for a failure was a failure, and a weekday was part of a trailer. A
count must now stand next to its word or be labelled by it, dates are left out, and harmless phrases are known. The cost is that a count in
looser words is no longer seen. Tests: `Draft.TakesOrdinaryTitlesAndTrailersForNoSignOfACut` and
`Draft.KnowsATrailerWhateverItsDateAndNotByASubtotal`.

An unnamed roll was also refused if it deleted a `Suspended` record while all of its rows said `Active`. In the data alone that is how another
exchange's record looks, so only the column's name or the word can tell. A name such as `status` or a word such as `Halted` is now no sign of another
source. An unknown one still refuses the roll, which errs safe. Test: `test_a_record_that_was_suspended_can_be_delisted`.
