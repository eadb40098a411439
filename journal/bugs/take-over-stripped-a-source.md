# A take-over stripped a smaller source of its keys

**Found by** a model tester, on real processes.

**How it showed.** After a master file's `--take-over`, its rolls deleted keys that a smaller named source still listed. A take-over could also follow that source, and delete its other keys.

**Cause.** A take-over replaced every series that was never rolled or had half of its keys in the file, and did not know which had names.

**Fix.** It replaces no named series but the one that it follows. It follows another name only if that first listed half of the file's keys.
A roll with no name prefers an unnamed series that lists half. At first a named roll did so too, so a master file under a new name followed its prices, and deleted their own keys.

**Cost.** A source that replaces several named ones, or one that first listed under half of its keys, must retire them with an empty file. Until then their keys stay, and rolls say so.

**What stays.** A model tester renamed a second source whose keys a master file had mostly listed first. The take-over followed the master, and deleted its other keys.
Following the series that fits the file best was considered and not built: a master that gets a name after the day's prices have rolled has the same bytes, and would strip those prices.
An unnamed source with half of its keys in the file still loses them, since [asking about it was undone](unnamed-loads-guessed.md).

**Tests.** `test_a_take_over_leaves_a_smaller_named_source_its_keys`, and the five after it. Of those, `test_a_second_source_that_gets_another_name_deletes_no_key_of_the_master`,
`test_a_take_over_asks_before_it_deletes_a_smaller_unnamed_sources_key` and one case of `test_a_take_over_does_not_follow_a_named_source_that_listed_some_keys_first` are strict expected failures.
