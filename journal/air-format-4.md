# The air's format 4: the design

This is a design, and none of it is built yet. It may change until 0.5.0 is released, and
[the format's page](../docs/formats/air.md) will then have the bytes. Figures are arithmetic unless they say otherwise.

## The problem

Each new format stops 300,000 terminals until they are upgraded, so everything that this release needs goes into one.

| Need | What format 3 does | Section |
|---|---|---|
| Whole records of `brief` in 39 s | The flat disk gets 53% of the air. Old values take 8%, and parity 12%. | Streams, reports |
| No cliff in bad weather | Sums over pages that are coded afresh fail once the loss passes their share. | The live code |
| A terminal at 1% of a core | It hashes every page of every turn, and checks a signature for each manifest. | Streams, seals |
| [Channels](channels.md) | One set of streams | Packets |
| Encryption | The cipher's byte covers only blocks, and packet numbers wrap. | Nonces |
| Every trade | Nothing | Streams |
| Versions 2 ms apart | Each version has its own code tables, and some limits count versions as time. | Reports |

## Packets

| Offset | Type | Field |
|---|---|---|
| 0 | `u32` | CRC-32C of the rest |
| 4 | `u8` | Format: 4 |
| 5 | `u8` | Channel |
| 6 | `u8` | Four times the stream, plus 0 for a row, 1 for a short sum and 2 for a long one. Stream 0 holds the seals. |
| 7 | `u8` | The sender's tag: random at first, and then one more than the last that it heard on the channel |
| 8 | `u32` | Number, counted for each value of bytes 5 to 7. It may wrap. |

That is 12 bytes, from 20. The checksum stays because relays of 0.4.0 pass a later format only with it, and terminals of
0.4.0 need it to say `unknown_format`, on which their upgrade depends. A terminal need not compute it where a digest follows.
Everything needed to drop a packet unread is in the header. The header only says which digest to try, so a clash costs
time, and nothing is taken for a duplicate until its digest has held. A second copy of a seal is the same datagram.

## Nonces that never repeat

On an encrypted feed, a packet's body is XORed with XChaCha20 after all coding. Its nonce is the digest of its plain body
and the header's bytes 4 to 11. A terminal has that digest, from inside an encrypted seal or manifest, before it may use
the packet. A seal's own nonce is a keyed `crypto_generichash` of its plain frames, under a derived key, and airs in the
clear. So other bytes always get another nonce, and nothing has to be remembered. The signature gives integrity.

A seal is encrypted and then signed, and its label stays clear. A server or terminal without the key can then still tell
a higher lineage, and tell `not_entitled` from a forgery. The label names the cipher key by 8 bytes of its hash, since a
restore would give a counter's value out twice. A restore airs no data until it has committed a new random secret.

| Rejected | Why |
|---|---|
| A nonce from the lineage, epoch and offset | Two starts from one disk share all three. |
| A random salt at each takeover, with the packet's number | This was the first draft. A virtual machine that is reverted with its memory sends other bytes under the same salt. |
| Encrypting frames before the sums | A report cannot patch a sum of ciphertext. |
| A random nonce and a tag in each packet | 2.7% of the air |

## Streams

A **stream** is frames end to end, cut into rows of one packet. There is one kind of **sum**: a random linear combination
of the rows of one class in a window of one stream, thinned with age if the window is long. Parity for a fresh report is
a sum with a short window, and repair is a sum with a long one. Blocks, their Reed-Solomon parity and recent sums go.

- Rows are fixed cuts of the stream. A packet may carry a part of one, named by its offset and length, and bytes past a
  window's end count as zeros.
- A stream keeps format 3's id, with its row size, and its rule: a sender that has not checked its own bytes against
  those that it overheard begins a new stream. Another build or packet size may code one log differently.
- A fade takes rows together with their digests. So every sum's entry also has the sum of its rows' 32-bit checks, as for
  pages today, and a solved row is used only if the two agree. A terminal cuts nothing inside a window that it uses.

| Stream | Holds | Vouched for by | Skipped by |
|---|---|---|---|
| 1 | Reports: headings, keys and prices | Seals | Nobody |
| 2 | Reports: the other groups | Seals | A terminal for prices alone. Skipping is a gap in that stream. |
| 3 | Events | Seals | One with no reader of events |
| 4 | Manifests, and the schema | Seals | Nobody |
| 5 | Notices: models, words, layouts, windows, the disks' plan | Manifests | Nobody |
| 6, 7 | Pages of the quick disk and the flat disk | Manifests | |
| 8 | Still pages: those whose bytes and model are as at their last airing | Manifests | One that holds every page, none of them with a change older than a turn |
| 9 | Hot records | Manifests | One that holds every page |
| 10 | The live code | Manifests | One that keeps none of it and has no read open |
| 11 | Old reports again | Manifests | One with no snapshot |
| 12, 13 | Seats' keys, and files | Manifests | One that has them |

Streams 12 and 13 are on channel 255, which is never encrypted and airs on each carrier. Its address is in the terminal's
file, and a relay always passes it.

The schema says which groups report in stream 1. A price field or the mark of dropped keys that is added later can then join
them, where format 3 leaves it with the other groups.

Unknown streams and frames are skipped. Seals, and the rows and short sums of streams 1 to 3, go to a group's
second port. Long sums would shorten the pause that its buffer covers from 12 s to 5. Each stream's manifest entries are a
frame of their own, so skipping a stream also skips its digests.

Streams 1 to 3 follow from the log, so a successor can go on with equal bytes at equal offsets, and repair spans a
takeover. Manifests depend on the sender. That is why they are a stream of their own, and not inside the reports'.

## Seals

A **seal** is exactly one packet, and the only thing that is signed. The signature covers the text `kestrel seal 4`, the
feed's id, the header's bytes 4 to 11 and the body, so no seal passes for another channel's. Its clear label has the feed's
tag, the lineage with its name and origin, the epoch, the reach, the keys' serial and name, and the digest of the seal
before it from this sender. Now and then it also has the certificate and the link's rate, which relays follow. Then come frames:

- for each of streams 1 to 3, its id, the last version that has been sent whole, where that ends, and where the last
  restart record begins. Only a rise in those, or a further part of the next report, is news, so P5's gap and silence mean
  what they do today;
- the digests of the next packets of streams 1 to 4, with each row's place and each sum's window and check;
- a stream's last few bytes, where a packet of their own would cost more;
- the last two kinds again for the seal before, so that one lost seal costs nothing;
- the beacon: the cycle, the clock and its set-back, the schema's version, the ancestors, whether a replay is pending,
  and which old values will not air again. Counts, the planned cache and the least cache are notices.

Seals go just ahead of their packets, and are chained, so a terminal checks one signature for each channel in each drain. It
acts on nothing in a seal before that check. A large report takes many seals, at about 40 packets each, or 10 on a link of
small packets. The planner chooses how many earlier seals each repeats, and whether it is sent twice.

Seals, beacons and restart records are paced by shares of the link, as beacons are today. At 64 kbit/s a seal for each
version would take half of the air, so one gathers the versions of up to 300 ms. `create` refuses more channels than the
link can seal.

Checking rows only after solving would save the digests, but one forged row would spoil every solution that it entered.

| Air, kB/s on `brief` | Format 3, measured | Format 4 |
|---|---|---|
| Packet and row headers | 73 | 47 |
| Signatures, reports' digests and beacons | 22 | 27 with one copy, 54 with two |
| Manifests and their protection | 115 | 70 |
| Parity and repair of reports | 249 | 185 |
| Old values | 419 | About 0 |

A quiet channel sends a seal of about 200 bytes for each version, twice. That is 16 kB/s at 25 ms, or 0.5% of 400 Mbit/s for
16 channels. Where versions are closer, it may gather the stamps of several into one seal, as far as the plan allows.
Digests of 12 bytes would give the disks a further 17 kB/s. We keep 16, and that in reserve.

## Reports

[reversible-reports.md](reversible-reports.md) says what was built of this section.

A record is one version's part of a stream. Its heading gives the version and the stamp as differences from the record
before, so an empty version takes about seven bytes. A **restart** record gives them whole, and refers to nothing earlier.
Restarts come about every 250 ms, at the same versions in every stream, and a terminal that starts or skips begins at one.
Records that are not empty keep their checksum. A restart record also names, by hash, each list of words and each layout that
its run uses, and a symbol names its layout. A name that a terminal lacks makes that group suspect, and never misread.

**Reports are the old versions.** Each column of a piece has one of three forms.

| Form | Airs | Undone by | Used for |
|---|---|---|---|
| Difference | New less old, in the column's grid or alphabet | Subtracting | Numbers, and texts of one length, in groups that air as pages |
| Mask | Old XOR new, of the cell as the live code packs it | The same XOR | Groups in the live code |
| Whole | The new value | The old value, from the piece's last part | Other texts, listings, removals, fields that gain or lose a value, and groups that air as rows |

One form for all was the first idea. But an XOR of prices loses their grid and the likeness of bid and ask, and a
difference cannot patch a sum over GF(256). A code over a prime field would take differences, but could not use ISA-L,
and needs carries between limbs. The live code takes only groups that hardly compress, and there a mask costs what the
value does. So the form follows the group.

The last part of a piece holds the old values of its whole cells, with no ids. Old keys are always there. The rest count
against `history_share`, and when that is spent they are left out and a flag says so. **A rewind over such a cell aborts,**
unless stream 11 has brought the part since.

Stream 11 keeps three things that [today's old values](old-versions.md) give and differences do not. Within the share, it airs
first the parts that a burst left out. Next come whole pieces again after a fixed lag, which bridge a gap that was not
repaired and serve a cache that cannot hold half a cycle of reports. The planner gives that nothing where the main number needs
the air and the least cache can hold them.

| Saving | How |
|---|---|
| Ids once | A piece of stream 2 gives a bit for each id of stream 1's piece, and then only its further ids. A terminal keeps the ids until both pieces are cut. A hole that is given up in stream 1 then voids stream 2 there, so this must earn its place in a storm. |
| Shared tables | A piece may use the code tables of an earlier piece since the last restart. They stay until the next restart has left the ring. |
| Words | Texts outside the first group may use the pages' lists of words. A terminal that lacks the list keeps the bytes, and needs it only to read that group. |
| Cuts | Rows stay in id order, in chunks of 32 that decode alone, with each chunk's first id and length in the clear. |

**Whatever a report's bytes depend on is in the log.** Admission counts those bytes, and every server must make the same.
So a list of words, the forms, the live code's layout, and the choice to leave out old values are committed, and each comes
into force at a stated version. A list does so only after it has aired for a turn. Models stay the sender's own.

**The schema dates its parts.** Each field, name, scale, route and group's stream has the versions from and until which it
holds, and stays for 160 s after that. A terminal keeps only the newest schema, and can still read a pin under an earlier
one. That replaces the beacon's counts of fields. A page's frame gives its schema's version.

An event is a piece of stream 3: its key spelled out, its place in the version, and whole values. An id would mean nothing
to a terminal that lacks the page of keys. Records follow each other without a gap in versions, so a reader knows exactly
which versions it lost. The watermark covers this stream, and a schema with no events has none.

## The live code

A group may air as **tables** in place of pages. A table packs each record at a fixed width, several to a row, and deals
the rows into stripes with Cauchy parity. One packet is one symbol, with its table, stripe, index and version. A report's
mask patches any symbol that a terminal holds, so all symbols of a stripe are of use, whatever their turn.

- A table's layout is a notice: the packing of each cell, the stripes' shape, and the run of slots that it holds of each
  page. Ids are not dense, since pages are loaded to 208 of 256 slots, so a table laid out by id would waste a fifth.
- A value that does not fit its packing, and a record in a slot that no table holds, **spill** to ordinary pages of that
  group. One code of each cell says so. A removal masks the record to zeros, which mean no value.
- When enough has spilled, those records get a further table, and the others go on undisturbed. Only holes of over 5% cause
  a new layout of an old table, which costs open reads one more turn. Past 3% of spilled bytes that no table can take, the group
  goes back to pages.
- Every symbol has a digest in a manifest, and every mask is in a sealed report. A solved value is a linear function of
  those, so it rests on checked signatures as any other does.
- A symbol is true of its version whoever sent it, so a takeover needs only the bookmark. The size of a packet is then
  committed too, since the layout fixes the row's width.

## No limit counts versions as time, or suits one link

Stamps cannot stand in for time either: after a clock is set back they creep by a nanosecond a version, perhaps for years.
**Elapsed time** below is the sum of the rises in the feed clock's reading, each taken as 0 to 1 s.

| Today | In format 4 |
|---|---|
| The floor runs 4 s or 400 versions ahead. | It keeps both, and takes the versions from the recent rate. Any lead is safe. |
| Lineages take a version for at least 25 ms. | 2 ms, which becomes the format's least gap |
| `kReplayableVersions`, `kMostStamps`, `kQuietVersions`, `versions_in`, the lease's 64 entries | Elapsed time, or shares of the link |
| The beacon's report interval | The longest time between two pieces of news, from which silence follows |
| A repair window of at most 16 MiB, for one size of cache | Sums of several windows side by side. A terminal uses those that it can hold. |
| 255 packets a block, 1,024 a part, numbers of 24 bits | None, none, and 32 bits |

## The upgrade

The servers stop together, as for every new format of the log, and come back on format 4. A report that 0.4.0 logged and
no monitor heard is aired with whole values, and its old values flagged as left out. The floor's file keeps its format, so
either program can follow the other. A relay of 0.4.0 passes one group, but puts nearly all reports on the first port,
which costs its terminals only their cover for a pause.

## The order of work

1. Packets, seals and one kind of sum, with today's records and frames inside. `inspect` keeps its reader of format 3.
2. Restart records, reversible forms and the last part, together with the terminal's cuts. Delete history frames.
3. Ids once, shared tables and words, each measured by itself.
4. Still pages and skipping.
5. The live code, against pages with more sums.

Streams 3, 12 and 13 and the cipher need no change to any of these.

## Open risks

- Format 3 replays in blocks because a monitor that has gone past a hole cannot solve for its rows. A monitor must now stay at its
  hole until the watermark passes it.
- At 30% loss, one copy of each seal with one repeat loses 9% of the digests, and repair would need a speed of 0.57. Two copies
  lose 0.8%, if they do not share a burst. Sums over the seals themselves are untried.
- The live code's 39 s was measured on 3,780 kB/s, with no air for its symbols' headings and no memory for reads. This
  design leaves about 60 kB/s less, and the realistic figure was already 41 to 45 s. So 6 to 14% must still be found.
- The sender needs either the packed table, which is 186 MB on `brief`, or 93 MB of parity that each update patches 48 times. A
  whole server is to take 0.9 GB.
- A group that flips between pages and tables would cost a turn each time, so the planner needs a wide margin.

## What a review changed

A model that had not written the first draft compared it with the code, and found 28 faults in it and in the channels'
design. The draft had dropped streams' ids, the checks of solved rows, the news on which P5 rests and the queue of old values.
It let a seal pass on another channel, hid the lineage from a server without the key, and took stamps for time. Its seals
were budgeted at 30 kB/s. All are mended above, on paper, and nobody has reviewed the mends.
