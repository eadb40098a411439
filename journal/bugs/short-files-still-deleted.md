# Files that said that they were short still deleted

A model tester found this. In nine spellings, 85 of 100 rows deleted 15 keys with status 0.

`Total holdings: 100`, `END OF FILE: 100`, `Page 1/2` and `85 of 1,000` were not read as counts, any `Note:` was a usual trailer, and a
section's subtotal stood for the file's trailer. Each is now read as meant. The cost is that a new note at the end stops a roll that deletes.
Tests: `Draft.KnowsOtherWaysToSayThatAFileIsShort` and `Draft.KnowsATrailerWhateverItsDateAndNotByASubtotal`.

**Still open:** a bare `Total: 100` may be a sum, and taking it for a count would refuse whole files. A roll could compare it with the size of
its series, which was not tried. Expected failure: `test_a_bare_total_that_counts_more_records_stops_a_roll`.
