# A file with semicolons and decimal commas was split at the commas

**Found by** a model tester. With no header, `AAPL;164,65` was published as the key `AAPL;164` at 65, with status 0.

**Cause.** A tie between separators went to the first candidate, the comma.

**Fix.** The reader reports a rival separator, and the importer refuses until `--separator` is given. A rival gives the same
shape, or leaves commas only inside numbers. Padding, quoted cells and keys such as `NSE_EQ|INFY` make none. The refusal is
not in the reader itself, since that would refuse holdings such as `NSE_FO|35001,50`, where a wrong split gives only unknown
keys.

**Cost.** Such files need the option, even with `--decimal-mark ,`.

**Test.** `TwoReadings.OfTheSeparatorAreRefused` and `OfTheSeparatorAreNotSeenInKeysQuotesOrPadding`.
