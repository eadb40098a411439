# A terminal that was tuning in refused a field that the feed had

Found by a model tester. On a link of 1.5 s, a read just after `add-field` ended with "the feed has no field".

**Cause.** The refusal was held back only while the terminal was stale, and tuning in is not stale.

**Fix.** It is held back until the terminal is live, and so has a version from after its own start.

**Cost.** A misspelt field is reported a few seconds later on a cold start.

**Test.** `OwnVersion.AnUnknownFieldIsNotRefusedWhileTheTerminalTunesIn`.
