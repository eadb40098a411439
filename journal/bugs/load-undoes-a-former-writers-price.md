# A load undid the prices of a writer that had gone

Model testers loaded the morning's file after `publisher forget`, after a feed got its first named publishers, after prices had come as corrections, and after a rebuild from a file.
Each load exited with 0 and put acknowledged prices back. A value was protected only while a present publisher had a record of writing its field.

A forgotten publisher's fields now pass to its heirs, and stay on record. A written value that no stream holds stays if the file has no news, and otherwise the load is refused.
A rebuild from a file says that its record is missing. See [the design](../origins-of-values.md).

The tests are `OneFact.APriceOutlastsItsWriter`, `OneFact.ACorrectionOutlastsTheFileThatItCorrected` and the last two in `test_live_values.py`.
