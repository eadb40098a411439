# A take-over stripped a smaller source of its keys

**Found by** a model tester, on real processes.

**How it showed.** After a master file's `--take-over`, its rolls deleted keys that a smaller named source still listed. A take-over could also follow that source, and delete its other keys.

**Cause.** A take-over replaced every series that was never rolled or had half of its keys in the file, and did not know which had names.

**Fix.** It replaces only the series that it follows, and that one's additions. It follows another name only if that first listed half of the file's keys, and no unnamed series lists half.
Other unnamed series with half of their keys in the file become [unconfirmed](unnamed-loads-guessed.md) until they roll again.

**Cost.** A source that replaces several named ones must retire the others with an empty file.

**Tests.** `test_a_take_over_leaves_a_smaller_named_source_its_keys`, and the two after it.
