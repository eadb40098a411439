# The air's format 4: the design

This is a design, and none of it is built yet. It may change until 0.5.0 is released, and
[the format's page](../docs/formats/air.md) will then have the bytes. Figures are arithmetic unless they say otherwise.

## The problem

Each new format stops 300,000 terminals until they are upgraded, so everything that this release needs goes into one.

| Need | What format 3 does | Section |
|---|---|---|
| Whole records of `brief` in 39 s | The flat disk gets 53% of the air. Old values take 8%, and three kinds of parity 10%. | Streams, reports |
| No cliff in bad weather | Sums over pages that are coded afresh fail once the loss passes their share. | The live code |
| A terminal at 1% of a core | It hashes every page of every turn, and checks a signature for each manifest. | Streams, seals |
| [Channels](channels.md) | One set of streams | Packets |
| Encryption | The cipher's byte covers only blocks, and packet numbers wrap. | Sendings |
| Every trade | Nothing | Streams |
| Versions 2 ms apart | Each version has its own code tables, and some limits count versions as time. | Reports |

## Packets

| Offset | Type | Field |
|---|---|---|
| 0 | `u32` | CRC-32C of the rest |
| 4 | `u8` | Format: 4 |
| 5 | `u8` | Channel |
| 6 | `u8` | Twice the stream, plus 1 for a sum. Stream 0 holds the seals. |
| 7 | `u8` | The sending's tag |
| 8 | `u32` | Number, counted from 0 for each value of bytes 5 to 7 |

That is 12 bytes, from 20. Ten would need the checksum to go, but relays of 0.4.0 pass a later format only with it, and
terminals of 0.4.0 need it to say `unknown_format`, on which their upgrade depends. A terminal need not compute it where
a digest follows. Everything needed to drop a packet unread is in the clear header.

## Sendings, and nonces that never repeat

A **sending** is one server's run of packets on one channel under one cipher key. It begins with a **salt** of 16 random
bytes from the kernel. A takeover, a change of key and a number near 2^32 each begin a new one. Its tag is one more than
the last that the server heard or sent there. The tag only says which salt and digests to try, so a clash costs time.

On an encrypted feed, all that follows the header is XORed with XChaCha20, after all coding. The nonce is the salt and
the header's bytes 4 to 11. It depends on no disk, clock, epoch or lineage, so restores and old disks cannot repeat it.
A packet that is sent again gets a new number. The signature gives integrity, so there is no tag. A seal begins with the
salt and the key's number in the clear, and its signature covers them. Digests are of plain packets and lie inside the
encrypted part, so they confirm no guess, and a row that was solved from sums can be checked.

| Rejected | Why |
|---|---|
| A nonce from the lineage, epoch and offset | Two starts from one disk share all three. |
| Encrypting frames before the sums | A report cannot patch a sum of ciphertext. |
| A random nonce and a tag in each packet | 2.7% of the air |

## Streams

A **stream** is frames end to end, cut into rows of one packet. There is one kind of **sum**: a random linear combination
of the rows of one class in a window of one stream, thinned with age if the window is long. Parity for a fresh report is
a sum with a short window, and repair is a sum with a long one. Blocks, their Reed-Solomon parity and recent sums go.

| Stream | Holds | Vouched for by | Skipped by |
|---|---|---|---|
| 1 | Reports: headings, keys and prices | Seals | Nobody |
| 2 | Reports: the other groups | Seals | A terminal that holds none of those pages |
| 3 | Events | Seals | One with no reader of events |
| 4 | Manifests | Seals | Nobody |
| 5 | Notices: models, words, layouts, windows, the disks' plan | Manifests | Nobody |
| 6, 7 | Pages of the quick disk and the flat disk | Manifests | |
| 8 | Still pages: those whose bytes and model are as at their last airing | Manifests | One that holds every page and has had no gap |
| 9 | Hot records | Manifests | The same |
| 10 | The live code | Manifests | One that keeps none of it and has no read open |
| 11 | Old reports again | Manifests | One with no snapshot |
| 12 | Seats' keys, never encrypted, on one channel of each carrier | Seals of its own, in the clear | One that has the keys |
| 13 | Files | Manifests | One that has them |

The schema says which groups report in stream 1. A price field or the mark of dropped keys that is added later can then join
them, where format 3 leaves it with the other groups.

Unknown streams and frames are skipped. Streams 0 to 4 go to a group's second port. Each stream's manifest entries are a
frame of their own, so skipping a stream also skips its digests.

Streams 1 to 3 are functions of the log alone, so a successor goes on with equal bytes at equal offsets, and repair spans
a takeover. Manifests depend on the sender. That is why they are a stream of their own, and not inside the reports'.

## Seals

A **seal** is exactly one packet, and the only thing that is signed. It holds the salt, the lineage with its name and
origin, the epoch, the reach, the signing key's serial, the digest of the seal before it, and frames:

- the digests of the next packets of streams 1 to 4, with each row's place and each sum's window;
- the same again for the seal before, so that one lost seal costs no row;
- a stream's last few bytes, where a row of their own would cost more;
- four times a second, the beacon and the certificate. The beacon keeps only what an answer needs: the cycle, the clock,
  the longest time between seals, the ancestors, and a part of the schema.

Seals go just ahead of their packets, and are chained, so a terminal checks one signature for each channel in each drain.
A large report takes many seals, at about 40 packets each, so no size of report or link is special. The planner chooses
how many earlier seals each repeats, and whether it is sent twice.

Checking rows only after solving would save the digests, but one forged row would spoil every solution that it entered.

| Air, kB/s on `brief` | Format 3, measured | Format 4 |
|---|---|---|
| Packet and row headers | 73 | 47 |
| Signatures, reports' digests and beacons | 22 | 30 |
| Manifests and their protection | 115 | 70 |
| Parity and repair of reports | 249 | 185 |
| Old values | 419 | About 0 |

A quiet channel sends a seal of about 200 bytes for each version, twice. That is 16 kB/s at 25 ms, or 0.5% of 400 Mbit/s for
16 channels. Where versions are closer, it may gather the stamps of several into one seal, as far as the plan allows.
Digests of 12 bytes would give the disks a further 17 kB/s. We keep 16, and that in reserve.

## Reports

A record is one version's part of a stream. Its heading gives the version and the stamp as differences from the record
before, so an empty version takes about six bytes. A **restart** record gives them whole, and refers to nothing earlier.
There is one at least every 250 ms of feed time, and a terminal that starts or skips begins there.

**Reports are the old versions.** Each column of a piece has one of three forms.

| Form | Airs | Undone by | Used for |
|---|---|---|---|
| Difference | New less old, in the column's grid or alphabet | Subtracting | Numbers, and texts of one length, in groups that air as pages |
| Mask | Old XOR new, of the cell as the live code packs it | The same XOR | Groups in the live code |
| Whole | The new value | The old value, from the piece's last part | Other texts, listings, removals, cleared fields, and groups that air as rows |

One form for all was the first idea. But an XOR of prices loses their grid and the likeness of bid and ask, and a
difference cannot patch a sum over GF(256). A code over a prime field would take differences, but could not use ISA-L,
and needs carries between limbs. The live code takes only groups that hardly compress, and there a mask costs what the
value does. So the form follows the group.

The last part of a piece holds the old values of its whole cells, with no ids. It counts against `history_share`. When
that is spent, the part is left out and a flag says so. **A rewind over such a cell aborts.** A terminal with no
snapshot may drop the part at once. Where the least cache cannot hold the reports of half a cycle, stream 11 airs them
again after a fixed lag, within the same share.

| Saving | How |
|---|---|
| Ids once | A piece of stream 2 gives a bit for each id of stream 1's piece, and then only its further ids. A terminal keeps the ids until both pieces are cut. |
| Shared tables | A piece may use the code tables of an earlier piece since the last restart. |
| Words | Texts outside the first group may use the pages' lists of words. A terminal that lacks the list keeps the bytes, and needs it only to read that group. |
| Cuts | Rows stay in id order, in chunks of 32 that decode alone, with each chunk's first id and length in the clear. |

**Whatever a report's bytes depend on is in the log.** Admission counts those bytes, and every server must make the same.
So a list of words, the forms, the live code's layout, and the choice to leave out old values are committed, and each comes
into force at a stated version. A list does so only after it has aired for a turn. Models stay the sender's own.

An event is a piece of stream 3: the key's id, its place in the batch, and whole values. Records follow each other
without a gap in versions, so a reader knows exactly which versions it lost.

## The live code

A group may air as **tables** in place of pages. A table packs each record at a fixed width, several to a row, and deals
the rows into stripes with Cauchy parity. One packet is one symbol, with its table, stripe, index and version. A report's
mask patches any symbol that a terminal holds, so all symbols of a stripe are of use, whatever their turn.

- A table's layout is a notice: the packing of each cell, the stripes' shape, and the run of slots that it holds of each
  page. Ids are not dense, since pages are loaded to 208 of 256 slots, so a table laid out by id would waste a fifth.
- A value that does not fit its packing, and a record in a slot that no table holds, **spill** to ordinary pages of that
  group. One code of each cell says so. A removal masks the record to zeros.
- When enough has spilled, those records get a further table, and the others go on undisturbed. Only holes of over 5% cause
  a new layout of an old table, which costs open reads one more turn. Past 3% of spilled bytes that no table can take, the group
  goes back to pages.
- Every symbol has a digest in a manifest, and every mask is in a sealed report. A solved value is a linear function of
  those, so it rests on checked signatures as any other does.
- A symbol is true of its version whoever sent it, so a takeover needs only the bookmark.

## No limit counts versions as time, or suits one link

| Today | In format 4 |
|---|---|
| The floor runs 400 versions ahead, and lineages take a version for 25 ms. | Both use stamps. |
| `kReplayableVersions`, `kMostStamps`, `kQuietVersions`, `versions_in`, the lease's 64 entries | Seconds of feed time, or shares of the link |
| The beacon's report interval | The longest time between seals, from which silence follows |
| A repair window of at most 16 MiB, for one size of cache | Sums of several windows side by side. A terminal uses those that it can hold. |
| 255 packets a block, 1,024 a part, numbers of 24 bits | None, none, and a new sending |

## The order of work

1. Packets, sendings, seals and one kind of sum, with today's records and frames inside. `inspect` keeps its reader of format 3.
2. Restart records, reversible forms and the last part, together with the terminal's cuts. Delete history frames.
3. Ids once, shared tables and words, each measured by itself.
4. Still pages and skipping.
5. The live code, against pages with more sums.

Streams 3, 12 and 13 and the cipher need no change to any of these.

## Open risks

- Format 3 replays in blocks because a monitor that has gone past a hole cannot solve for its rows. A monitor must now stay at its
  hole until the watermark passes it.
- The seals' cost at 30% loss is unknown. Two copies and one repeat lose 0.8% of them if losses are independent.
- The headers and seals leave the flat disk about 35 kB/s less than the 3,780 on which the live code's 39 s was measured.
  A further 1% must come from elsewhere.
- The sender needs the live code's parity in memory, which is 93 MB on `brief`, against a target of 0.9 GB for the whole server.
- A group that flips between pages and tables would cost a turn each time, so the planner needs a wide margin.
