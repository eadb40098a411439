# A load that spanned a restore left the feed unlike its file

**Found by** a model tester, on real processes.

**How it showed.** The servers died while a load compared, and a backup was restored. The load exited 0, and about 970
records had the backup's values.

**Cause.** The loader went on with its comparison in the new lineage.

**Fix.** It commits an empty batch as number 1 before it compares, and its records follow under the same name. A
restored feed has forgotten the name, and refuses them as coming after a hole. The file is then compared again.

**Cost.** One more version for each load. A load with nothing to change now needs a feed that takes writes.

**Test.** `test_a_load_that_spans_a_restore_compares_again`.
