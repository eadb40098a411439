# After the upgrade, a roll clears a feed's own field `dropped_on`

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** "A field with no column is left alone" (docs/loading.md). The changelog says to rebuild such a feed first, but nothing refuses one that
was not.

**How it showed.** A feed of 0.4.0 has an `int` field called `dropped_on`, with an acknowledged value. It is upgraded, its series is adopted, and a
file without that column is rolled. Every command exited with 0 and the value was gone, in 3 of 3 runs. Under another name it stayed.

**Cause.** `drop_mark_of` takes any `int` of that name for the mark, so only other types were refused. `create` did the same, so a rebuild with the
same schema cured nothing.

**Fix.** The name is refused wherever it is not known to be the mark's.

| Where | What is refused | Test |
|---|---|---|
| An upgraded feed's first source | Any value in that field | `UpgradeOfAFeedThatUsesTheMarksName.IsRefusedAlsoIfTheTypeIsTheMarks` |
| `create` | The field, except in a schema as a feed prints it or in a rebuild from an export. Also any value that is no date. | `test_a_new_feed_has_no_field_of_its_own_under_the_marks_name` |
| A load or a retirement, as on a feed that 0.5.0 created | Replacing a value that is no date, or whose key the ledger does not have as dropped | `Roll.ReplacesNoValueThatAPublisherKeepsInTheMarksField`, `test_a_roll_leaves_a_feeds_own_field_of_the_marks_name_alone` |

Feeds with such a field from 0.4.0 (as an `int` and as `text`) and from 0.5.0 opened with all their values, in one run each.

**Cost.** A new feed from another's export needs that feed's schema, and not a draft. A mark that a publisher wrote must be cleared before a roll.

Some dates still passed, until [the ledger alone said what is a mark](ownership-after-the-first-fixes.md).
