# Totals could not be converted to pence

A model tester suspected that `--currency GBp` did not work. It became `GBX`, so the rate `USDGBp` was not found and the totals stayed apart. The
spelling is now kept. Test: `test_totals_can_be_had_in_pence`.

The same tester's lead that 100,000 holdings with `--currency` are refused in 64 MB did not repeat, before or after this change, with keys of 7 or of 33 bytes.

We tried again with 100,000 holdings in two currencies, to `USD` and to `GBp`, and to `USD` with `--at`, each with and without a daemon. All six totals were right and complete.
