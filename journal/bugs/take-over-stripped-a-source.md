# A take-over stripped a smaller source of its keys

**Found by** a model tester, on real processes.

**How it showed.** After a master file's `--take-over`, its rolls deleted keys that a smaller named source still listed. A take-over could also follow that source, and delete its other keys.

**Cause.** A take-over replaced every series that was never rolled or had half of its keys in the file, and did not know which had names.

**Fix.** It replaces no named series but the one that it follows. It follows another name only if that first listed half of the file's keys.
A roll with no name prefers an unnamed series that lists half. At first a named roll did so too, so a master file under a new name followed its prices, and deleted their own keys.

**Cost.** A source that replaces several named ones, or one that first listed under half of its keys, must retire them with an empty file. Until then their keys stay, and rolls say so.

## It still followed the wrong source

A model tester renamed a second source whose keys a master file had mostly listed first. The take-over followed the master, and deleted its other keys.
An unnamed source with half of its keys in the file still lost them. And where a named source had rolled already, the order of two hashes decided which series it followed.

**Cause.** The series that listed the keys first was followed, however many others could be meant.

**Fix.** `take_over.cpp` collects the candidates, and follows one only if [its columns or naming and its keys agree](../../docs/loading.md).
Otherwise it refuses. Its advice is a take-over with the source's previous file, which has that series' columns and keys and so deletes nothing, or a new name with no take-over.

**Considered.** Following the best fit alone would strip the day's prices when their master gets a name. Refusing every take-over beside a second source would leave
an unnamed source no way to get a name.

**On the way.** At first a named source that had rolled still took the keys of the one unnamed series before it. Random histories showed that it then stripped a master file,
whenever it gave the option for a change of columns. It now needs that series' columns. So a source that got a name and new columns with no take-over cannot free its old series afterwards.

**Cost.** Beside a second source, a change on a day when keys expire may take two commands. A source that gives up its name must retire it.
One that merges two unnamed lists, and lacks keys of both, must name and retire the one that it does not follow.

**What stays.** A named source with an unnamed master's columns that is renamed with all of the master's keys has the bytes of that master getting a name, which is the advice above.
`test_a_renamed_source_with_the_masters_columns_and_keys_takes_none_of_them` is a strict expected failure. So is
`test_a_needless_take_over_by_unnamed_prices_takes_no_key_of_the_master`, which has the bytes of a source that settles a change of columns afterwards.
A source that gives up its name keeps its expired keys until that name is retired, since its file may be a named master's prices:
`test_a_key_expires_in_a_take_over_by_a_source_that_gives_up_its_name` is a strict expected failure too.

**Tests.** `test_a_take_over_leaves_a_smaller_named_source_its_keys`, and those after it. `test_a_take_over_beside_a_second_source_or_its_advice_takes_only_its_own_keys`
follows the advice for 14 kinds of change, and then rolls both sources on.
