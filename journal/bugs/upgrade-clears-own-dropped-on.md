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

Servers are unchanged. Feeds with such a field from 0.4.0 (as an `int` and as `text`) and from 0.5.0 opened with all their values, in one run each.

**Cost.** A new feed from another's export needs that feed's schema, and not a draft. A roll over a mark that a publisher wrote needs `--trust-file`.
A load must be run again if a tick brings one of its deleted keys back just while it is compared.

**What is left.** A date of the user's that 0.5.0's `create` read from the first file is in the ledger as a drop, so nothing tells it from a mark. The same holds
for dates that are given to `create` as an export. A value that is today's or tomorrow's date passes too, since another load may have just set it.
`Roll.NorOneThatIsTodaysDate` is the expected failure.
