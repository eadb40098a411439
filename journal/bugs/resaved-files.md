# A load took keys and numbers that a spreadsheet had changed

**Found by** a model tester. `700` for `00700` became a second record, and rounded prices replaced exact ones, with status 0.

**Cause.** Each cell was legal under its source, and nothing held its form against the feed.

**Fix.** A new key is refused if its source lists one that differs only in leading zeros, outer spaces or case, and the file lacks
that one. A column is refused if 20 or more of its values change, and each is the feed's own, rounded.

**Cost.** A true new key of that kind needs `--trust-file` once. Another day's prices that were rounded still pass.

**Test.** `ResavedFiles.ARespelledKeyIsNoSecondRecord` and `TheFeedsOwnNumbersAreNotReplacedByTheirRoundings`.
