# Rolls inferred whose keys and marks they might touch

**Found by** model testers, on real processes. The first row was in the project's own manual.

**Cause.** The ledger said only that a source lists a key, or when it dropped it. Each roll guessed the rest afresh from the publishers of the moment, and
had only two acts: to leave a key unmarked, or to mark it and later delete it.

**Fix.** The ledger records the rest, and a doubt gets a third act. A mark loses nothing and makes totals partial, so a doubtful key is marked but never deleted.

| How it showed | What happens now | Test |
|---|---|---|
| A key that a stream still wrote was deleted at the end of its grace. | Each write to a marked key restarts its grace. | `Roll.SparesAnAbsentKeyThatAStreamWritesEveryDay` |
| Kept keys were deleted once their publisher was removed, or might no longer list. | The ledger has them as that publisher's. If it went before the first roll, they are doubtful. | `FirstFile.KeysUnderAnotherProvidersPrefixStayEvenOnceItIsGone` |
| `source retire` deleted them. | They are doubtful. | `FirstFile.TheyAreOnlyMarkedByARetirement` |
| A delisted key that was the last under a stream's prefix was never marked. Release 0.5.0 marked it. | It is doubtful if the stream shares any prefix with the source's files, or the key is the whole prefix. | `FirstFile.TheLastKeyUnderOneOfAStreamsPrefixesIsMarked` |
| Nor was one that left its file just after a rebuild from an export. | An export's keys are a series, and doubtful until a file lists them. | `RebuiltFeed.MarksTheKeysThatNoFileHasListedAndDeletesNone` |
| Loading an export cleared its marks, and gave programs' keys to its source. | An export lists neither. | `RebuiltFeed.TakesNoLoadOfAnExportForAListing` |
| A user's own `dropped_on` was cleared if it was today's date, or under `--trust-file`. | Only the ledger says what is a mark, in the loader and in the servers. | `Roll.ReplacesNoValueThatAPublisherKeepsInTheMarksField` |
| After a rebuild, such dates ended the grace, and one short file deleted six records of nine. | `create` takes them only with `--keep-marks`. | `test_a_new_feed_has_no_field_of_its_own_under_the_marks_name` |

**What failed on the way.** Kept keys at first left the source altogether. Where their publisher rolled them through the same source, its delistings then went unmarked.
A model tester found six more faults in the fix.

| How it showed | What happens now | Test |
|---|---|---|
| Two sources each left a delisted key to the other. | A source that lists a kept key takes it over. One that drops a shared key records that files have had it. | `FirstFile.OrThroughItsOwnWhicheverRollsFirst` |
| A limited loader never marked its last keys under a stream's prefix. | Each loader records the prefixes of others that it uses. | `FirstFile.ALimitedLoaderMarksWhatItListedUnderAStreamsPrefix` |
| After a second rebuild, a roll deleted a doubtful key. | An export's marked keys are doubtful too. | `test_the_keys_of_an_export_stay_and_a_deleted_one_needs_room_for_its_mark` |
| One source's `deletes` row deleted another's key of an export. | It is doubtful. | `RebuiltFeed.OnlyMarksOneThatARowNamesAsDeleted` |
| A key that was written during the roll that ended its grace was deleted. | The servers delete it only if its entry is unchanged. | `Roll.SparesOneThatIsWrittenAfterItsComparison` |
| The new keys of a loaded export became its source's. | They join the export's series. | `RebuiltFeed.TakesNoLoadOfAnExportForAListing` |

**Cost.** While any key is marked, each write costs the sequencer a hash and a short search, which was not timed. A marked or retired key takes 8 more bytes. Doubtful keys stay
until `source purge` names them. After a rebuild, the first roll marks programs' keys, until they clear the mark.

What these fixes left is in [a later record](absence-deleted-what-no-file-restores.md).
