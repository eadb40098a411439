# New doubts refused ordinary files, and their advice made a record of a trailer

**Found by** a model tester, on real processes.

**How it showed.** Files that had loaded were refused: fees such as `0.20` beside prices of three decimals, a last line `Total,All Markets,,99999`,
a last record with no volume that had split or been renamed, a name that had turned into `#N/A`, and a header `close (HK$)`. The refusal advised
`--all-rows`, which then loaded the file's `File Creation Time:` trailer as a record, with status 0.

**Cause.** Each rule took for a sign what ordinary files also have. The only option that kept a row kept every row.

**Fix.** A refused daily load leaves all of a feed's prices stale, so each rule was weighed against that.

| Rule | What was done | What gets through again |
|---|---|---|
| Advice for one row | It names `--keep-line N`, which settles that line alone and is not remembered. | |
| [A time proves no decimal point](numbers-scaled-by-a-list-or-a-name.md) | Narrowed. With one digit for the hour, a time starts at `8.00`. | A time such as `7.30` proves the point. |
| [A label with a name](records-taken-for-remarks.md) | Narrowed. The key must cut short the name's first word. | An unlisted `Total,Acme,55.1,` is passed over with a note. |
| [Odd rows](trailers-in-other-forms.md) | Narrowed. A gap or a leap is no sign beside a price. Words among figures, `#N/A` and a row with only a key are not held against it. A count is one sign. | A trailer with a fraction that is no sum or mean, such as `AVG,,12.5,1000` with no names, a bare `AVG,,`, and an unlisted `T,30` under two columns. |
| An unknown word in brackets is a unit | Undone. No list could hold the harmless words, and they are far likelier than an unknown scale. | `cap (miljoner)` fills `cap`, unless the comparison with the feed's numbers refuses it. |

**Still open.** A new last record with a gap is refused if one of its numbers equals the count of records, and so is a record that alone is renamed to
text with a colon. They were left, since `T,30,` and `Most active: today,KEY,1.5,9` have the same form, would spoil a record, and seem likelier. That is a
judgement, and was not measured. `OddRow.IsNoneThatHasTwoSignsByChance` is a strict expected failure. A row that looks like another table's header
still has only `--all-rows`.

**Cost.** One more option.

**Tests.** `OddRow.IsNoneThatHasAPriceAndNoVolume`, `IsNoneWhoseSourceHasNoNameForItToday`, `IsNoneWhosePriceOnlyEqualsTheCount` and
`ThatIsKeptLetsNoOtherRowIn`; `TwoReadings.OfAHarmlessRemarkInBracketsNeedNoOption`, `OfAMarkAreSettledByAFeeOrACoupon`,
`OfATotalOrASourceWithWordsNeedNoOption` and `OfOneRowAreSettledForThatRowAlone`; `test_the_advice_for_an_odd_row_makes_no_record_of_a_trailer`.
