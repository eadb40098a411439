# An absence deleted what no file could bring back

**Found by** model testers, and in the project's own manual.

**Cause.** A roll took an absence, a first file's key and a date in `dropped_on` as proof, though each has an innocent twin with the same bytes.
Earlier records called that impossible to mend. But only telling the twins apart is impossible: keeping a record marked is safe for both.

| How it showed | What happens now | Test |
|---|---|---|
| A key that was wrongly absent for 30 days went, with other publishers' values. | Unless its source declares a grace, a key goes only if all its values are in fields that the source fills. | `Roll.ByDefaultDeletesOnlyWhatALaterFileCouldBringBack` |
| With `grace_days = 0`, a file that was cut between rows deleted the rest at once. | They are marked until a later day's roll, unless the source has a line below its table. | `Roll.WithNoGraceOnlyMarksWhatMayHaveBeenCutOff` |
| An export without its last two columns passed for a provider's file, so rolls deleted programs' keys. | In a rebuild, or under a feed's own schema, no roll deletes a first file's key until a load has had it. | `test_a_key_that_is_delisted_just_after_an_export_is_marked` |
| A user's dates that the `create` of 0.5.0 read into `dropped_on` were cleared, or ended a grace. | The ledger notes which drops a load made. Other dates are refused if their source fills that field and is no export's. So is a change of that source. | `Roll.ReplacesNoDateThatAnEarlierReleaseReadFromTheSourcesOwnColumn` |
| Unchanged keys of the first file passed for those of a stream that was added later, and were never marked. | Each load tells the ledger of all such keys. A limited loader leaves nobody a part of a prefix that its own file uses. | `FirstFile.SoIsOneWhoseStreamWasAddedAfterTheLastLoad`, `FirstFile.AlsoIfTheLoaderIsLimited` |

**Considered.** Naming the unchanged keys in the load's own batch would have sent a large market's first roll in parts. So they follow in batches that change no record, and `SHARE` no longer clears a mark.

**Cost.** Where a stream adds fields to a source's keys, dropped keys pile up until the source declares `expires` or `grace_days`. Each roll counts them.
A feed's first load sends a further batch for each 64 KiB of unchanged keys. With 500,000, on a busy machine, it took 9.9 s and the next 5.7 s, in one run.
A key that is delisted just at a rebuild stays marked until it is purged by name.

**What is left.** Each has an expected failure in the known issues.

| The case | Its twin, which needs the opposite act |
|---|---|
| A wrong absence for a whole declared grace | A delisting, which the source asks to have deleted |
| A user's date whose source lost that column under 0.5.0 | A mark that 0.5.0 made on that day |
| Keys of the first file under a stream's prefix, which the very first load lacks | Another provider's keys in a joint first file, which no roll may mark |

A cut export that is loaded into a live feed through a provider's source is that provider's file, byte for byte, so its keys join the source.
