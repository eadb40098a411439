# A roll deleted a listing that had moved to another source

**Found by** a model tester, on real processes.

**How it showed.** A key moved from one exchange's file to another's. The second rolled first, and the first's roll then deleted the key, with
status 0. Release 0.3.0 kept it, since there the last roll owned a key.

**Cause.** The ledger gives a key one series, and forgot that another had listed it.

| Option | |
|---|---|
| The last roll owns the key | A key that the second source drops is deleted although the first lists it. |
| One bit for "another lists it" | Nobody knows whose roll may clear it, so a key that both drop stays for good. |
| A set of series for each key | It needs a new ledger in the log and in checkpoints. |
| **Seven bits of the key's id name a second source** | Chosen. The servers know nothing of it. |

**Fix.** A roll tags the other series' keys that its file has, and removes its tag from those that it lacks. A roll that would delete a tagged key
gives it to that source, which deletes it in its turn.

**Cost.** A key that both drop on one day may stay a day longer, and stays if the second source has stopped. The id has 19 bits for the columns or the
name in place of 22, and 14 for like series in place of 18, so a take-over joins a given series of its columns once in 16,384 times.
Two sources share a tag once in 127 times: a key with that tag is then kept, and either may remove the tag.

**What stayed.** A key remembered only its latest second source, and a file whose keys were mostly others' tagged none. [Sets have replaced the tags](roll-deletes-a-shared-key.md).

**Test.** `test_a_key_is_deleted_only_when_neither_of_its_sources_lists_it`.
