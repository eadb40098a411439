# Encrypted channels and seats

Anybody with a dish could read the feed, and a site that stopped paying could not be cut off. Keys can reach 300,000 seats only on the air,
in at most 50 kB/s of each carrier. A cut-off, from one channel or all, must take under 30 s, and a grant under a minute. No paying seat may
go stale when a key changes, and a terminal that was off for six days must start as quickly as any.

## Packets

Encryption is a layer around finished packets, so coding, sums, signatures and repair know nothing of it. Integrity still comes from the signatures inside.

The checksum and the body are enciphered with AES-128-CTR under the channel's key. The rest of the header stays clear, with a flag in its flow. Nine bytes are added: the
low byte of the key's name, and 8 bytes of SipHash-2-4 of the whole plain packet, under a key that only the servers have. The counter block is those
8 bytes, the header's flow, sender and 32-bit number, and a 16-bit count of blocks. Two packets share a keystream only if they have one key, one header and one hash.
Headers repeat only when a sender's tag recurs or a machine is reverted, and different bytes then collide once in 2^64. Nothing has to be remembered.

## Keys

All secrets have 16 bytes, and each derivation is keyed BLAKE2b with its own label. The log holds a random **master**, from which the seats' keys follow, and a random **seed**.

- A **week** has a secret, from which each channel's weekly secret follows. The log holds this week's and the next's.
- A **key change** has a secret S, and belongs to a week. A channel's key is the hash of S and that channel's weekly secret.
- A new secret of either kind is the next step of the seed: a hash of the seed, the entry's lineage, version and stamp, and the table of seats. So it is a function of the log, and two forks draw different ones.
- Seats are numbers below 2^24 that the operator chooses, and are the leaves of one tree. A restore therefore cannot give a number out twice. A seat's file has the 25 keys of its
  path, its 300 labels for subset differences (Naor, Naor and Lotspiech, 2001), and the two weeks' secrets of the channels that it has when the file is written.
- A **package** is a set of channels. It has one secret for each week, and another for each key change.
- A seat that loses any channel is **barred** through the next week, since it may hold both weeks' secrets. That includes a seat that is left out of the file, or whose end date passes.

Key frames are clear, signed seals with a certificate. They air in four carousels:

| Carousel | Holds |
|---|---|
| The key in use | S, under a subset-difference cover of all but the seats that are barred in its week. For each barred seat its package, and unless that is empty the package's secret for this key, under the seat's leaf or a subtree of such seats. For each such package, its channels' keys. A barred seat never gets S. |
| Each coming key | The same |
| Weekly | This week's secret of each seat's package, under the fewest whole subtrees whose seats all have that package. A frame names its range of seats, so a seat that is not there knows that it has nothing. |
| Recent | The same for the newest 2,000 grants, and for every package its channels' secrets for this week and the next |

Wraps are AES-128-CTR too. A frame's counter block is a keyed hash of all its plain contents, and no key wraps twice in a frame.

A coming key is drawn whenever a seat is barred, and when a week is seven days old. It comes into use once the log shows that the air has been heard for 20 s since, and for four turns of its carousel. That too is a function of the log,
so a takeover neither restarts the count nor skips it. At most three keys are coming, and a further change waits. When a key of the next week comes into use, that week becomes this one, and a new next is drawn.

A terminal keeps its last few keys and weeks in its state folder. It tries each key whose name has the packet's byte, and the checksum tells the right one.
It takes its package from the signed frame with the highest lineage and revision, and calls the other channels `not_entitled` at once.
Servers read a rival's lineage from the clear key frames, as they did from any seal.

A restore or rebuild demands the current file of seats, and draws a new seed, new weeks and a new key. A seat that was granted and cut off after the backup is in neither the backup nor the file, and would
otherwise still hold a good weekly secret. An existing feed first gets its master, so that files can be issued, and a later command draws its first coming key.

## What it does not stop

- A paying seat can pass on its file, its keys or the data.
- A barred seat that gets S from any seat that is not barred, even one that never paid, can read its old channels until its weekly secrets end, in 7 to 14 days.
- A new seat can read a recording of its channels back to the last change of key.
- Sizes, times, and each seat's number and package are in the clear. The schema and the heading of each version are on every channel.
- Whoever has a server's disk or a backup has the master.
