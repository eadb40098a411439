# Files that said that they were short still deleted

A model tester found this. In nine spellings, 85 of 100 rows deleted 15 keys with status 0.

`Total holdings: 100`, `END OF FILE: 100`, `Page 1/2` and `85 of 1,000` were not read as counts, any `Note:` was a usual trailer, and a
section's subtotal stood for the file's trailer. Each is now read as meant. The cost is that a new note at the end stops a roll that deletes.
Tests: `Draft.KnowsOtherWaysToSayThatAFileIsShort` and `Draft.KnowsATrailerWhateverItsDateAndNotByASubtotal`.

A bare `Total: 100` was left open at first, since it may be a sum. More words would not have ended the kind: `Zeilen: 100` passed too, as the
source's usual trailer. Now any whole number in a trailer or a labelled title is a possible count, unless the file explains it: it is the count
of records or less, or a column's sum over the file or a section (`LooseFigures`). To spare batch numbers and the like, one above twice the
records and deletes together is let pass, unless its line is a bare total. A sentence among the records must be one that the series' first file had.

The cost: a source whose trailer has an unrelated number of about its size needs `--trust-file` on each day that deletes. A short title such as
`Service unavailable` among the records cannot be told from `US Equities`, and still passes. Tests:
`test_a_bare_total_that_counts_more_records_stops_a_roll`, `test_a_count_in_unknown_words_stops_a_roll_although_the_trailer_is_the_usual`,
and `test_a_new_sentence_among_the_records_stops_a_roll`. [The comparison with a source's earlier files](../roll-doubts.md) has since replaced `LooseFigures`.
