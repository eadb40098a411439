# After the upgrade, a roll clears a feed's own field `dropped_on`

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** "A field with no column is left alone" (docs/loading.md). The changelog says to rebuild such a feed first, but nothing refuses one that
was not.

**How it showed.** A feed of 0.4.0 has an `int` field called `dropped_on`, with an acknowledged value. It is upgraded, its series is adopted, and a
file without that column is rolled. Every command exited with 0 and the value was gone, in 3 of 3 runs. Under another name it stayed.

**Cause**, from reading the code. `drop_mark_of` (src/base/record/drop_mark.cpp) takes any `int` of that name for the mark, so only other types are
refused. `with_drop_mark` does the same at `create`, so a rebuild with the same schema cures nothing. The test shows it there, with a value that is no
date.

**Fix.** A feed's first source is refused while any record has a value in that field (`UpgradeOfAFeedThatUsesTheMarksName.IsRefusedAlsoIfTheTypeIsTheMarks`).
In a feed that is created from a file, the field is still taken for the mark, since a rebuild's schema has it too. Time ran out for that.

**Test.** `test_a_roll_leaves_a_feeds_own_field_of_the_marks_name_alone` is a strict expected failure.
