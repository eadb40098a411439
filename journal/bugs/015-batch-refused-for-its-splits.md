# A legal batch was refused because of its splits

**Found by** the project's own notes on key ranges.

**How it showed.** One new key in each of thousands of full pages moved 96 records for each.

**Cause.** Splits had a budget each, and none for the version.

**Fix.** Moves count towards [the batch's effort](081-one-batch-deposes-broadcasters.md). If they pass it, or the air,
the batch is planned again with one move for each full page, which is the least possible. The manual states what those count.

**Cost.** Such a split leaves a page of one record, until a merge takes it up.

**Test.** `BatchEffort.ANewKeyInEachOfManyFullPagesMovesFewRecords`.
