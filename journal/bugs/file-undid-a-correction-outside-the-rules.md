# A file undid a correction of a field outside the valuation rules

**Found by** a model tester. The morning's file was loaded again, and put back a value that a correction had mended. The load exited with 0.

**Cause.** To save memory, the feed noted what the files last said only for the fields of the rules. That limit is for streams, which write every key.

**Fix.** A correction notes it for any field. An occasional publisher's write has the same fault. The same cure for it [was taken back](defence-of-corrections-overreached.md).

**Cost.** Eight bytes for each corrected value, of at most 65,536 keys. A file that is to reset a value which a source of updates has changed, always to the same one, now needs `only_when_listing = false` in that column.

**Tests.** `OneFact.SoDoesOneOfAFieldOutsideTheRules`. `OneFact.AWriteByHandOutsideTheRulesOutlastsTheFileThatItMended` is an expected failure.
