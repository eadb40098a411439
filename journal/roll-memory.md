# What the feed remembers for a roll

[Ownership](roll-ownership.md) and [the comparison of files](roll-doubts.md) were both packed into the 64 bits of a key's series, so that the servers
needed to know nothing. That left 7 bits for one more source, and a 21-bit sum for all that was known of a source's files. A sum cannot say which line
has changed, or what a number was. So the loader searched up to 8,192 combinations for one that fitted, and each new kind of file needed another fact in the sum.

## The sources of a key

| Option | |
|---|---|
| More bits in the id | A third source needs them, and then a fourth. |
| Interned sets | 4 bytes a key, however many sources it has. It needs a table, counts of its users, and a rule for when it is full. |
| **The hash once for each series** | Chosen. A piece and a checkpoint keep their form, and a key with one source costs the same 16 bytes. Each further source costs 16 more, or 32 MB at 2 million keys. |

A key has up to eight series. A ninth leaves a mark that no roll removes, so the key is kept. The servers delete for a roll only a key that is its series' alone, and
never let a key's last series leave. So two rolls that race cannot lose a key, or orphan it.

| Which loads list another's key | |
|---|---|
| Every load | One correction would keep a contract for good, since no later file of its series drops it. |
| Only rolls | A listing that moved by a plain load is deleted. |
| **Rolls, named loads, files whose keys are mostly their own, and files that add keys in the same columns** | Chosen. |

## The files of a source

A note of up to 1 MiB for each series and prefix has the hash of each line's wording, its numbers with the facts that held in every file,
and the hashes of the latest file's keys at 1, 2, 3, 4, 6, 9 and so on from its end, which is 36 for 2 million keys. A bare table of 100 keys takes about 100 bytes.
A file that is beyond doubt updates it, so a fact that held by chance lapses. A doubtful one never teaches a line.
If a note is missing, as when all 1,024 are taken, a roll deletes only with `--new-ending` or `--trust-file`.

| A file with no trailer lacks its source's last keys | |
|---|---|
| Always delete | A file that is cut between rows loses records. |
| Always refuse | The highest strikes, or contracts that were appended last, expire together in plain use. |
| **Refuse if the keys are unrelated names in a sorted file, or if the source's last three deleting rolls kept its end** | Chosen. |

| A doubt about deletes | |
|---|---|
| Load the values, keep the keys, and fail | Prices stay fresh. But a file that is short may also be a test or a draft, and a failed roll would no longer mean that nothing has changed. |
| **Refuse it whole, and say that a plain load takes its values** | Chosen. A roll that would delete nothing goes ahead. |

## Cost

Every load now reads the ledger, where one without new keys did not. That is 32 MB at 2 million keys, where a load of two rows took 0.32 to 0.34 s in three runs on a busy machine.
A second source of all those keys took 26 s for its first roll, and 11 s for its next. An expired key stays until the last of its sources has
rolled, and for good if one has stopped and is not retired. A series whose id has a packed outline needs `--new-ending` once.
