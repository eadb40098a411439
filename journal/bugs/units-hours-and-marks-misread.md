# Units, hours and decimal marks were still misread

A model tester found this. Each of these stored a wrong value with status 0.

- A row of units was dropped unread, so `GBp` under `Price (GBP)` gave pounds. It is now refused, and `(GBX/share)` is a unit as `(GBX)` is.
  Test: `Draft.ReadsNoPenceAsPounds`.
- `%X` and `%-H` ignored `%p`, and `%-I` did not need it. A format now gets one spelling for each part before anything looks at it. The test
  is with the other date formats in `import_test.cpp`.
- `"2,500"` counted as proof of a remembered decimal comma. It no longer does, so a file with only such numbers may need `--decimal-mark`.
  Test: `Draft.TakesNoAmbiguousNumberForProofOfTheRememberedMark`.

**Still open:** `pence` under a plain `close` is passed over, since the feed does not remember its first file's units. Expected failure:
`test_a_new_row_of_units_is_not_passed_over`. A tab suggests neither mark, so between tabs the remembered one is believed, as the manual says.
