# A given date format did not replace the remembered one, and a remembered key lost a part

**Found by** a model tester. `--date-format t=%m/%d/%Y` was applied beside a remembered `%d/%m/%Y`. A file without `exchange`
listed `X` beside `X:N`. `schema --apply` passed over `improt`.

**Cause.** Formats replaced only those with the same spelling of the column. A key with an absent column was dropped whole,
and the key's field had the name of its other part.

**Fix.** A column's formats outrank those for all, and a given format for all replaces every remembered one. Such a key must
have the joiner or be listed. An unknown member that is an object or null is refused.

**Cost.** A format for all columns no longer adds to remembered ones for single columns.

**Test.** `TwoReadings.OfADateAreSettledByTheFormatThatIsGiven`, `OfAKeyThatLacksARememberedPartAreRefused` and
`test_a_misspelt_member_is_refused_beside_a_good_one`.
