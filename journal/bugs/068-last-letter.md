# Some encodings lost a file's last letter

**Found by** a model tester, on real processes.

**How it showed.** With `--encoding cp1258` and no final line break, `AAPL` was valued as `AAP`.

**Cause.** iconv holds a letter back in case a combining mark follows, and was never told that the text had ended.

**Fix.** The decoder flushes it.

**Cost.** None.

**Test.** `RowReader.KeepsALastLetterThatItsEncodingHoldsBack`.
