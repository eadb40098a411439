# The air's format 4

[The format's page](../docs/formats/air.md) has the bytes. This entry says what was built, where that departs from the
first design, and which places are kept for what is not built. Figures are arithmetic unless they say otherwise.

## The problem

Each new format stops 300,000 terminals until they are upgraded, so everything that this release needs goes into one.

| Need | What format 3 does | Section |
|---|---|---|
| Whole records of `brief` in 39 s | The flat disk gets 53% of the air. Old values take 8%, and parity 12%. | Streams, reports |
| No cliff in bad weather | Sums over pages that are coded afresh fail once the loss passes their share. | The live code |
| A terminal at 1% of a core | It hashes every page of every turn, and checks a signature for each manifest. | Streams, seals |
| [Channels](channels.md) | One set of streams | Packets |
| Encryption | The cipher's byte covers only blocks, and packet numbers wrap. | Nonces |
| Every trade | Nothing | Not built |
| Versions 2 ms apart | Some limits count versions as time. | Limits |

## Packets

The header has 12 bytes, from 20: a checksum, the format, the channel, a flow, the sender's tag and a 32-bit number. The
checksum stays because relays of 0.4.0 pass a later format only with it, and terminals of 0.4.0 need it to say
`unknown_format`. A terminal does not compute it for a bulk packet whose digest holds.

The design had a stream in each header, with a counter for each. A manifest would then give up to nine first numbers. All
bulk packets share one counter instead, and the manifest says which to drop unread. The tag follows from the epoch and the
lineage's name, so a sender needs to have overheard nothing.

## Seals

A seal is one packet, and the only thing that is signed. Reed-Solomon blocks are gone, with the search among rival shards
that a forged packet called for. Forged packets now cost no block whose own packets all come, which was a known issue.

| The design | As built | Why |
|---|---|---|
| A seal has all that it needs. | Frames may be cut over up to 64 chained seals, with sums over them. | A beacon need not fit 576 bytes. On a slow link, six small records would take 4,300 bytes as rows, and 3,400 in seals. |
| Each seal repeats the digests of the one before. | The same datagram goes twice, and a third time if it vouches for 16 times its size. | It needs no format. At 30% loss the third copy takes 20 kB/s on `brief`, and saves 40 of repair. |
| A seal has a mark for each stream, and there are restart records. | Each record keeps its frame, and its heading. | It would save 1 to 3 kB/s, and gaps, news and every checker rest on those frames. |
| Manifests are a stream that the reports' seals vouch for. | Each manifest is a seal that names the next of its run. | A lost report seal would take pages with it. A run of six needs one check, and the pages need nothing from the second port. |

Manifests air in pairs, and each pair is followed by a sum over the last second's. Nothing vouches for a sum of seals, so a
forger can spoil their recovery, but what a sum gives is checked as any seal is. A terminal holds a drain's report seals
with their rows, checks the newest, and follows the chain back.

## Streams and sums

There is one kind of sum, with one formula and one kernel, which uses GFNI where there is one and ISA-L's dot product
elsewhere. Long sums of reports are now thinned with age, as those of pages were. There are still two decoders, because a
terminal keeps reports whole and lends pages to its cache.

Long sums alone would mend the usual loss of a warm terminal, and save about 100 kB/s. But one that has just started lacks
their window for up to 17 s, so each block of rows has short sums too, enough by themselves.

Replays go in rows like any report. A monitor stays at a hole that nobody has heard, so the tries of a replay add up. If it
has passed an unheard report, it starts its streams again when that is replayed. The checkers of the simulation and the
bench had to count the same way: they now also run a receiver that starts with each epoch, and the simulation one that waits.

## Shares for real weather

These are single runs of the grid at full size, with two terminals and 60 reads in 60 s, so about the worst read. They are
seconds for 500 new whole records, without the live code. The first column is from earlier runs of 0.4.0. Both others
include [reversible reports](reversible-reports.md), and the format was not timed without those.

| | 0.4.0 | Format 4 | And the shares |
|---|---|---|---|
| `brief`, clear sky | 53 | 45.3 | 52.5 |
| `brief`, bursts of 200 ms | 129 | 104 | 53.5 |
| `brief`, prices from power-on | 14 | 12.2 | 13.9 |
| `brief`, a whole hot watchlist from power-on | 6 | 6.2 | 13.3 |
| `registry`, clear sky | 10.0 | 8.6 | 10.0 |
| `registry`, bursts of 200 ms | 53 | 56.6 | 15.6 |
| `wide` from power-on: prices, records | 15, 23 | 13.5, 20.6 | 14.7, 21.8 |

The shares are three changes, which were timed only together:

- Sums take a fifth of the pages' air far beyond the cache, and a sixth elsewhere. A quarter near the cache lost: `registry`
  took 12.0 s in bursts but 12.2 s in clear sky, and `wide`'s prices took 16.7 s from power-on.
- Repair keeps half the reports' rate, as far as a twentieth of the free air pays for it. With the short sums that should bear
  30% loss on `brief`, which has not been measured.
- Hot prices take a third of the hot disk's air. Whole hot records take a quarter, or what it takes to air them in 13 s.

Each row stays in five running sums, since short sums now reach 20 spacings and not 200 rows.

## Nonces that never repeat

This was not built. [The cipher that was](entitlements.md) costs ten bytes a packet, and leaves seals and sums alone.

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

## Limits

A repair window follows the cache up to 160 MB, where it stopped at 16 MiB. Packet numbers have 32 bits. A run of manifests
and the memory for packets that wait both grow with the link or the cache. There is still one window for one size of cache.

## Not built

| What | Its place |
|---|---|
| Still pages, which a warm terminal skips | A further bulk stream. A receiver can already drop any stream unread. A terminal must first be able to tell from windows that such a page is current. |
| Skipping hot records and old values | Streams 3 and 4. Together they are now about 3% of the packets on `brief`. |
| Events | A third section of reports, in flows of its own. An event spells out its key, since an id means nothing without the page of keys. |
| Seats' keys, and files | Bulk streams on channel 255, which is never encrypted and airs on each carrier. |
| Code tables that versions share | A flag in a record's body would mark where a terminal may begin. |
| A flat ring for a stream's arriving rows | None is needed on air. Rows are still kept in a map with spare nodes. |

[Reversible reports](reversible-reports.md) and the live code have entries of their own.

## What failed

- A step of the feed clock gave answers an age of zero until the next beacon. A shift in the beacons' phase showed it, and a
  beacon now goes with the first report after a step.
- A seal goes twice where a small block went three times. At 10% loss a quiet feed misses 1% of its seals, not 0.1%.
- The rows lost just before a fast stream runs dry may stay lost, since their sums never come. That was so before too.
