# A roll with `--server` deleted another publisher's records

**Found by** a model tester, on real processes.

**How it showed.** An equities roll deleted all 100 `FX:` records, which the same roll with `--config` kept.

**Cause.** The loader read publishers' prefixes from a local settings file.

**Fix.** It asks the feed, with `KESTREL.LEDGER PREFIXES`, however it was told the address.

**Cost.** One more question. The answer is by the settings of the server that is asked.

**Test.** `test_a_roll_from_afar_keeps_other_publishers_keys`.
