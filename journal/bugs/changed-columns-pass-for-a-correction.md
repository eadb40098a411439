# A file whose columns had moved undid live prices

A model tester loaded the morning's master with two columns exchanged. It fitted no source, its headers were the feed's fields, and so it was read as a correction, which always set its values.
A total went from 17,000.00 back to 16,311.00.

A correction that would replace a live value now needs `--overrule streams`, unless it has one field and a value that the files did not last give.
The test is `OneFact.AFileWhoseColumnsHaveChangedUndoesNoTick`.
