# Cents written as `USd` were taken for dollars

A model tester asked for `--currency USD` in a feed with prices in `USd`. They were neither converted nor mentioned, and a file's `USD` did not
contradict them. Every code but `GBp` was put in capitals. Two capitals and a small letter now stay a currency of their own.

Test: `Valuing.TakesNoMinorUnitForItsCurrency`.
