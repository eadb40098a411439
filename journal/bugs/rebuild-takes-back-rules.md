# A rebuild took back the rules of valuation, and dropped leading zeros

**Found by** a model tester, who mended a multiplier and later rebuilt from the `schema.json` that had made the feed. A total of 1,500 became 15. A text
that became a whole number turned 007 into 7.

**Cause.** The file was compared with the feed's fields and channels, but not with its version. Nothing checked a code as a load does.

**Fix.** The file must be of the feed's version, which a rebuild raises. Rules and options that it leaves out stay, as under `schema --apply`. A text with
leading zeros does not become a number.

**Tests.** `Successor.HasEveryPartOfTheSchemaThatItsFileDoesNotGive` and `Successor.LosesNoLeadingZero`.
