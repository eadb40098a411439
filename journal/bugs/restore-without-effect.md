# A restore below the others' lineage was dropped without a word

**Found by** a model tester, on real servers.

**How it showed.** A restore on an empty disk succeeded, with a clock that was behind an earlier restore's lineage. The feed started healthy on the
unrestored records, and a publisher that the restore had revoked still wrote.

**The cause.** The other disks outranked the new permit, and its server deleted that on joining them. The command cannot ask servers that are stopped.

**The fix.** A server whose permit is below the others' site does not join, and nobody seeds beside it. The message names the number for `--above-lineage`.
A permit is still dropped if its server promised the later site's first generation, as when each server was restored, or if it is a new feed's.

**The cost.** A disk from between an earlier restore and its start must be emptied before it joins a later site.

**The tests.** `test_a_restore_below_the_others_lineage_is_not_dropped` and `DiskRule.ARestoreBelowTheOthersSiteIsNeverDroppedUnseen`.
