# Whole exports were refused that release 0.3.0 took

**Found by** a model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| `Trailer total quantity of shares N` refused a file. | Every trailer's number was a count. | One that names an amount is not. A roll still checks the sum. |
| Two new notices or sections refused a roll with no deletes. | Only one new line was sought. | Up to 8,192 sets of lines are. At most one rewording in 256 then passes by chance. |
| Turkish weekdays, `up 0.3%` for `down 0.5%`, and `Bid: 0` refused a roll. | They were new words, or a zero that changed. | More weekdays and quiet zeros are known, and `up` or `down` before a number is its sign. |
| A named source that began with an addition could not roll. | The addition's title was the usual one. | The first roll of twice as many keys sets the usual lines. |

**What stays.** A roll that deletes is refused if a section goes, or comes under an unknown title. The outline is one hash, and cannot show which line went.

**Tests.** `test_a_trailer_may_sum_a_column`, `test_a_named_source_may_start_with_an_addition`, `Surroundings.AreTheSameWithOtherDatesNumbersAndCodes`
and `Surroundings.AreRewordedOnlyIfAUsualLineHasGivenWayToAnother`.
