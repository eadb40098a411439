# Two kinds of frozen price were not named

**Found by** a reading of the project's own records.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After one load, a publisher whose stream never connected gave complete totals for ever. | Its log is the same as a loader's, and the feed took it for one. | Loads lift no deadline. | `Silent.IsOneThatLoadsAndWhoseStreamNeverConnects` |
| Values that narrower rights left behind had no warning while their publisher lived. | Only silence named a publisher. | The broadcaster looks for keys and fields that it could write and nobody may now, and names it for those. | `test_a_live_publisher_is_named_for_values_that_nobody_may_write_any_more`, `NarrowerRights.*` |

**Cost.** A new loader must be made occasional, or its totals are partial 30 s after each load. One that had only loaded under 0.5.0 keeps its terms until a restore, so an upgrade changes nothing for it.
The feed does not know who wrote a value, so a publisher is also named for keys and fields that it could have written and never did.

**What is left.** Another publisher's right to those values ends the warning, though it may never write them (`NarrowerRights.AndForThoseThatOnlyAnOccasionalPublisherMayWrite`).

**Later.** [Only a named heir now ends the warning](../old-answers.md).
