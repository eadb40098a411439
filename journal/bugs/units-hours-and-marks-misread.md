# Units, hours and decimal marks were still misread

A model tester found this. Each of these stored a wrong value with status 0.

- A row of units was dropped unread, so `GBp` under `Price (GBP)` gave pounds. It is now refused, and `(GBX/share)` is a unit as `(GBX)` is.
  Test: `Draft.ReadsNoPenceAsPounds`.
- `%X` and `%-H` ignored `%p`, and `%-I` did not need it. A format now gets one spelling for each part before anything looks at it. The test
  is with the other date formats in `import_test.cpp`.
- `"2,500"` counted as proof of a remembered decimal comma. It no longer does, so a file with only such numbers may need `--decimal-mark`.
  Test: `Draft.TakesNoAmbiguousNumberForProofOfTheRememberedMark`.

- `pence` under a plain `close` was passed over. The feed now remembers its first file's units, and the list is turned round: a load takes only
  a unit that is remembered or known to be harmless, so `öre` is refused without being known. A title's `in pence` is found by a list of words,
  since any title may be prose. The cost is that an older feed whose files have such a row needs `--unit`. Tests:
  `test_a_new_row_of_units_is_not_passed_over` and `Draft.TakesNoUnitThatIsNotKnownToBeTheFeeds`.
- Between tabs, `1.230` was read with the remembered mark. Some number must now prove that mark, unless the separator is its usual one.
  Test: `Draft.DoubtsARememberedMarkBetweenTabs`.
