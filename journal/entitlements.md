# Encrypted channels and seats

Anybody with a dish could read the feed, and a site that stopped paying could not be cut off. Keys can reach 300,000 seats only on the air,
in at most 50 kB/s of each carrier. A cut-off, from one channel or all, must take under 30 s, and a grant under a minute. No paying seat may
go stale when a key changes, and a terminal that was off for six days must start as quickly as any.

## Packets

Encryption is a layer around finished packets, so coding, sums, signatures and repair know nothing of it. Integrity still comes from the signatures inside.

The body is enciphered with AES-128-CTR under the channel's key. The header stays clear, with a flag in its flow. Ten bytes are added: two
of the key's name, and 8 bytes of SipHash-2-4 of the whole plain packet, under a key that only the servers have. The counter block is those
8 bytes, the header's flow, sender and 32-bit number, and a 16-bit count of blocks. Two packets share a keystream only if they have one key, one header and one hash.
Headers repeat only when a sender's tag recurs or a machine is reverted, and different bytes then collide once in 2^64. Nothing has to be remembered.

## Keys

All secrets have 16 bytes, and each derivation is keyed BLAKE2b with its own label. The log holds a **master**, which follows from the root key and gives the seats' keys, and a random **seed**.

- A **week** has a secret, from which each channel's weekly secret follows. The log holds this week's and the next's.
- A **key change** has a secret S, and belongs to a week. A channel's key is the hash of S and that channel's weekly secret.
- A new secret of either kind is the next step of the seed: a hash of the seed, the entry's version and stamp, and the random secret that each change brings. So it is a function of the log, and two forks draw different ones.
- Seats are numbers below 2^24 that the operator chooses, and are the leaves of one tree. A restore therefore cannot give a number out twice. A seat's file has the 25 keys of its
  path, its 300 labels for subset differences (Naor, Naor and Lotspiech, 2001), and the two weeks' secrets of the channels that it has when the file is written.
- A **package** is a set of channels. It has one secret for each week, and another for each key change. Both follow from the week's own secret, which never airs.
- A seat that loses any channel is **barred** through the next week, since it may hold both weeks' secrets. That includes a seat that is left out of the file, or whose end date passes.

Key frames are clear, signed seals with a certificate. They air in four carousels:

| Carousel | Holds |
|---|---|
| The key in use | S, under a subset-difference cover of all but the seats that are barred in its week. For each barred seat its package, and unless that is empty the package's secret for this key, under the seat's leaf or a subtree of such seats. For each such package, its channels' keys. A barred seat never gets S. |
| Each coming key | The same |
| Weekly | This week's secret of each seat's package, under the fewest whole subtrees whose seats all have that package. A frame names its range of seats, so a seat that is not there knows that it has nothing. |
| Recent | The same for the newest 2,000 grants, and for every package its channels' secrets for this week and the next |

Wraps are AES-128-CTR too. Each counter block is a hash of the secret's position and of the frame's salt, which is a keyed hash of all its plain contents.

A coming key is drawn whenever a seat is barred, and when a week has been on air for seven days, but at most once in 7 s. It comes into use once the log shows that the air has been heard for 20 s since, and for three turns of its carousel. That too is a function of the log,
so a takeover neither restarts the count nor skips it. At most three keys are coming. When a key of the next week comes into use, that week becomes this one, and a new next is drawn.

A terminal keeps its last few keys and weeks in its state folder. They are ordered as the log is, so a replayed frame displaces none.
It takes its package from the signed frame with the highest lineage and revision, and calls the other channels `not_entitled` at once.
Servers read a rival's lineage from the clear key frames, as they did from any seal.

A rebuild starts with no seats. A restore or recovery demands the current file of seats, and draws a new seed, new weeks and a new key. A seat that was granted and cut off after the backup is in neither the backup nor the file, and would
otherwise still hold a good weekly secret. An existing feed first gets its master, so that files can be issued, and a later command draws its first coming key.

## What was rejected

| Option | Why not |
|---|---|
| XChaCha20 | At 1.1 GB/s the brief's air would take 0.5% of a core. `openssl speed` gave 7.8 GB/s for AES-128-CTR on 1,400 bytes. |
| Nonces from the digests in manifests, which cost no air | A row could be deciphered only once its seal had come, so the cipher would reach into every receiver. |
| Whole subtrees for the common secret | 1,400 scattered cut-offs need about 9,700 wraps, and subset differences about 1,800. That is the difference between two turns of notice and ten. |
| Subset differences alone, with no weeks | A channel that half of the seats buy needs about 87,000 wraps, and every cut-off would air for ever. |
| A broadcaster that decides when keys change | A successor would have to begin the notice again, or trust one that never aired. |

## A review on paper

A model reviewer who did not write the scheme read it before any of it was built, and had 14 findings.

| Finding | What was done |
|---|---|
| Four gaps in the text: the source of packages' secrets, one counter for several wraps, a key of the old week after one of the new, and a re-granted seat that waits | As above, each with a test |
| Cut-offs a second apart could take 40 s. | They share a key. |
| A jump of the clock would roll the weeks, and end seats for good. | Weeks count time on air, and a seat returns if the date does. |
| An enciphered checksum would look like damage to a relay. | It stays clear. |
| Replayed frames could evict keys. | Keys are ordered by the log. |
| A recovery may forget cut-offs, and a backup may be from before the encryption. | Both demand the list. `survive` does not, since it would strand every terminal for minutes when nothing was lost. |
| A restore strands paying seats for a turn of all seats, and mass cut-offs miss the deadline. | Stated. The rate of 50 kB/s allows no better. |
| A fade can hide a whole notice. | Stated. Packets are not held for a late key, and key frames have repeats but no sums. |
| A number that is given out again, a week's recordings, and a terminal that is never on for a whole turn | Stated |

## An independent try

A model tester who wrote none of it read the code, and for 30 minutes ran feeds of real processes on a busy machine.

| What broke | What was done |
|---|---|
| After a restart of all servers, each replayed the entries since its own checkpoint under the new lineage, and so drew other keys than had aired. Monitors went deaf, the air kept moving, and paying terminals went stale. | The lineage no longer goes into a secret. Forks differ by their stamps and by each change's random secret. |
| Once the seats took over 4 MB, at about 450,000, no command could fetch them. So nobody could be cut off. | Replies may be as large as requests. |
| A newly issued file lost to the package that the terminal had saved, so it waited for the turn of all seats, forecast at 677 s. | A file has its place in the log, as a frame has. |
| A terminal stayed stale for good if its seat had only a channel that its own file did not name. | It joins its seat's channels. |
| A seat without channel 0 was called `not_entitled` while it started. | It gives the cause of a channel that it has. |
| A backup from before the encryption, restored to empty disks, aired in the clear without a word. | The restore learns of the seats from `root.key`, demands the list and says that the air is clear. It does not encrypt, since it cannot know whether the files had been sent out. |
| `add-channel` takes the moved keys from every seat without `*`. | The command and the manual say so. |
| A first list of a million seats made a terminal stale for 0.8 s, in the one run. | Nothing. It is one entry of 7 MB. |

The separate decoder opened a seat's last packet 20.0 to 26.9 s after `seats apply` began, in 13 cut-offs. Six of those had the broadcaster killed or paused at the change
of key, and the paying terminal had no gap. With 300,000 seats and 1,400 cut-offs at 40 Mbit/s it took 20.4 and 20.5 s, a grant took 2.3 s, and keys took at most 46.9 kB in a second.
No counter block was used for two different bodies, in recordings of over 100,000 packets.

After the fixes, 73 lists were applied among 17 restarts of all servers and 13 kills. A paying terminal was stale only while no server ran. None of over 21,000 updates of watches,
scans and valuations, and 673 pinned reads, mixed versions. Relays with `--channels`, unicast, a cap, a witness, a fade over a whole notice, a new signing key, a new server,
a recovery, rebuilds with other channels and a stand-in terminal all worked. Of 67 variants of the list, none was misread, and 24 were refused with their cause.
## What it costs

    build/kestrel-lab generate brief --out /tmp/W --terminals 200 --seconds 85 --tail-seconds 70 --seed 53
    build/kestrel-lab bench /tmp/W --json [--encrypted]

Commit 7123c4d0 ran without and with the option in turn, alone on 32 cores. No run broke a promise, in about 14,000 answers each.
The host withheld processor time in the first and third pairs, and not in the second.

| | Clear | 300,000 seats, 1,400 cut off |
|---|---|---|
| 190 new whole records, median, s | 43.8, 43.4, 43.4 | 44.9, 44.3, 45.0 |
| Their p99 | 46.0, 45.2, 44.9 | 47.6, 46.9, 47.6 |
| Prices from power-on, slowest of 11, s | 15.7, 15.0, 15.8 | 18.7, 18.4, 18.7 |
| A terminal's % of a core | 6.71, 6.26, 6.53 | 6.95, 6.89, 7.08 |
| Its memory, MB | 95, 94, 95 | 97, 97, 98 |

**Both targets are missed.** The main number is 3.5 to 5.9% longer, where 3% was allowed, and a terminal takes 0.2 to 0.6% of a core more, where 0.2% was. Keys took 0.68% of the air, and the nonces about as much.
The large group gets only what every other use leaves, so it bears all of that.

## What it does not stop

- A paying seat can pass on its file, its keys or the data.
- A barred seat that gets S from any seat that is not barred, even one that never paid, can read its old channels until its weekly secrets end, in 7 to 14 days.
- A new seat can read a recording of its channels back to the week's start.
- Sizes, times, and each seat's number and package are in the clear. The schema and the heading of each version are on every channel.
- Whoever has a server's disk or a backup has the master.

## How long keys take

Keys take at most 50 kB/s of a carrier, and a twentieth of a slower one. At that rate a cut-off takes effect after 20 to 27 s on air, and a terminal that has slept for up to six days
starts within 3 s, if it had earlier listened for a whole turn of the seats. Starts take longer in proportion once about 1,500 seats have lost a channel since the last renewal, and cut-offs beyond about 3,000.
