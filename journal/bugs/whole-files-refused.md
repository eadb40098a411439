# Whole files were refused for their titles and trailers

A model tester found this. The checks for a short file refused 13 ordinary files that 0.3.0 took, such as one under
`Instrument records for 24 Feb 2025`, or one that ends in `Error count: 0`.

Any number on a line with a word for records was a count, any word for a failure was a failure, and a weekday was part of a trailer. A
count must now stand next to its word or be labelled by it, dates are left out, and harmless phrases are known. The cost is that a count in
looser words is no longer seen. Tests: `Draft.TakesOrdinaryTitlesAndTrailersForNoSignOfACut` and
`Draft.KnowsATrailerWhateverItsDateAndNotByASubtotal`.

**Still open:** an unnamed roll is refused if it deletes a `Suspended` record while all of its rows say `Active`. That is also how another
exchange's records look, and no fix was tried. Expected failure: `test_a_record_that_was_suspended_can_be_delisted`.
