# Files and releases over the air

**The problem.** Terminals have no uplink, so each release needs a visit to 300,000 sites, and the air cannot change its format (issue 80).
Whatever mends that runs code on every desk, and must not disturb the terminals of 0.6.0, which will hear it first.

## Part 1: files

| Way | What a terminal of 0.6.0 pays | What else it needs | Verdict |
|---|---|---|---|
| Records in a channel of their own, as in the study | It joins any added channel by default, so 8.8 MB of a cache that `market` already fills | A new field in every record, one of the 16 channels for good, and a second terminal inside the daemon | Fails the requirement |
| Short-lived records in an existing channel | 17 s of them in its ring of reports, and again as old values | Every byte through etcd, and keys that scans show | Fails it too |
| The command sends UDP by itself | Nothing | It would pass the link's rate, and needs the uplink, the relays and the lease | No |
| The servers store files in the log | Nothing | A new kind of entry, checkpoints, backups and restores | Too much for data that can be sent again |
| **A flow that terminals skip, fed by the command** | Only the share of air | One call to the broadcaster, and a queue there | **Chosen** |

**Signing.** `kestrel files sign FILE --root root.key` writes `FILE.manifest`, so the root key can stay offline. The manifest has the feed's id, the name, the time of signing,
the size, the SHA-256 hash, the size of a piece, and the public half of a key that is drawn for this file alone. With `--release` it also has the package's version, its architecture and the format of air that it reads.
The root signs that under a label of its own, so no certificate can pass for one. The drawn key signs each piece. So a forged packet never reaches the disk, and whoever steals that key can only delay one file.
A name is 1 to 100 letters, digits and `._+-`, and begins with a letter or digit. It has no folders, so it cannot lead out of one.

**Sending.** `kestrel files send FILE... --config server.toml` runs until it is stopped, and follows the broadcaster. The servers keep nothing but half a second of packets.
The broadcaster sends them in flow 9, within `--share` of the link (2% by default, and never over a tenth) and within each channel's cap, and holds them back while reports queue.
It deals them at random among the channels, so a dish with one tuner gets the file too. They are never enciphered.
A file is cut into blocks of at most 64 pieces, and a Cauchy code makes 256 of each, of which any 64 give the block. Blocks take turns, so it does not matter when a terminal starts or what it loses.

**Receiving.** The daemon takes flow 9 out before its cache sees it. A thread appends each checked piece to a file under `files/.parts` in the state folder, and reads those files again at a start.
With enough pieces it decodes into a hidden file, compares the hash, syncs and renames. A later signing of a name replaces an earlier one, and never the reverse.
The quota counts whole files, and all that an unfinished one will need. To make room, only files that were signed earlier go, so two never evict each other.
Of releases it keeps only the one that was signed last for its architecture, for each format of the air.

| Code | Turns of the file that a terminal needs at 5% loss |
|---|---|
| A plain carousel | About 3, by arithmetic, for the last of 6,800 pieces |
| Any 64 of 256 | 1.15 to 1.22, measured: 3.2 MB in 8.8 s and 9.5 MB in 25.6 s, the second through a restart, on a tenth of 40 Mbit/s |

The most share was a quarter on paper. The plan learns of files as air that it did not get, over ten seconds, so when they end the announced cycle is too long by their share.
It may be a quarter too long in all, and is already an eighth.

### What files cost

The bench ran at a tenth of the scale with 15 terminals, while an 8.8 MB file aired without end. The three shares ran side by side on three cores, and no run broke a promise.
A daemon of 0.6.0 listened to each run without loss, and read 500 new whole records every 6 s. At this scale `market` does not fit the cache.

| Seconds, with a share of | None | 0.02 | 0.1 |
|---|---|---|---|
| `brief`, the main number, in two seeds of 82 and 65 reads | 54.3, 55.0 | 56.6, 57.0 | 64.2, 64.2 |
| Its cycle | 69.4, 69.3 | 71.7, 71.7 | 82.7, 82.7 |
| Its standing portfolios at the 99th percentile, once warm | 0.018, 0.015 | 0.011, 0.017 | 0.019, 0.020 |
| The same, with those that still awaited a first answer after 60 s | 4.7, 2.7 | 4.7, 8.1 | 16.9, 16.2 |
| The longest read of 0.6.0 | 52.4, 52.4 | 54.3, 54.2 | 62.8, 62.7 |
| The pages that it held, as a count | 2,394, 2,394 | 2,393, 2,392 | 2,391, 2,394 |
| `market`, the main number, in one seed of 48 reads | 3.95 | 3.84 | 4.21 |
| The median and the longest of 12 or 13 reads of 0.6.0 | 6.8, 10.1 | 6.6, 12.5 | 6.2, 12.0 |
| The pages that it held | 4,710 | 4,699 | 4,651 |

The cycle grows by 1.1 to 1.9 times the share, since reports and repair keep their air, and the disks pay for all of it. A read that waits for the air follows the cycle.
Acknowledgements and ages did not move, and the busiest second stayed under the rate. The daemon of 0.6.0 had no gap, warning or count of unknown packets.

## Part 2: upgrades

| Way | Verdict |
|---|---|
| `dpkg --install` | Scripts from the air would run as root, a power cut leaves half a package, and going back needs the old package, which a site may lack. |
| The daemon replaces itself | The program that parses the air could then write programs, and a broken release would have to undo itself. |
| **Releases side by side, and a link** | **Chosen.** One rename installs, and nothing from the air runs as root. |

A timer, off by default, runs `kestrel upgrade install` at the site's time. That is always the program that the site installed by hand, so going back never depends on new code.
In return every later release must keep the layout of `files/`, the first members of `/v1/files`, and the meaning of `KESTREL_RELEASES` and `KESTREL_ON_TRIAL`.

1. It reads the manifests in the daemon's folder, and trusts nothing there. It takes the release that the root key in `terminal.toml` has signed last for this feed, this architecture and this air,
   if that is later than the one that runs and has not failed here.
2. It copies the package into a private folder, checks the size and hash of the copy, and takes the bytes of `/usr/bin/kestrel` from that.
3. It names the release in a file `trial`, which it keeps locked, and restarts the service. The service starts the packaged program, which becomes the release on trial while that lock is held, and otherwise the later of `current` and itself.
4. The trial passes if one process names the manifest's release, has its receiver of files running, and reads a whole record at rising versions a minute apart, the first within ten minutes. Then `current` moves.
5. Otherwise the old release is restarted. If that reads the feed, this signing is never tried again. If it cannot either, the fault may be the sky's, and the next run tries again.

Root never writes in the state folder. Before the packaged program becomes a release on trial, it copies the floor, the keys and the users' files aside, as the service's user.
After a failed trial the old release puts back what is missing or unreadable, and drops the saved cache.

### What the review changed

A model tester read the design before it was built, and then tried the program.

| The first design | What was wrong | Now |
|---|---|---|
| Install the highest release that has not failed | If 0.8.1 withdraws 0.8.0 and then fails here, a replay of 0.8.0 goes in. | Only the last signing counts, and root's folder remembers it. |
| Put every copied file back | It lost what users saved in the trial, and believed a retired key again. | Only what is missing or unreadable goes back. |
| `dpkg-deb --extract` | It keeps set-uid bits, owners and devices. | One file's bytes are taken. |
| `flock` on `trial` | Any user could revive a trial. | A write lock, which needs the right to write. |
| The stored manifest keeps an earlier file out | An eviction forgot it. | Each name's latest time outlasts its file. |
| A manifest is stored only with room for its file (found by trying) | The withdrawn release stayed, and was installed. | Hearing of a release removes the earlier ones. |
| The next start deletes the copy (found by trying) | Weeks later, going back revived deleted portfolios. | The daemon deletes it once `current` names it. |

With the real packages, a receiver at 5% loss that was restarted halfway ended on the whole program as 0.8.0, in 5 s of trial with a probation of 1 s.
A 0.9.0 that could not check seals was then rolled back. A script stood in for systemd, which has not run the units.

### The day on which the air changes

Commit 695f3921 ran the old program as a child beside a trial terminal, and repeated unicast packets to it. With releases side by side, the trial is enough.
A manifest names the format that its release reads, and `kestrel upgrade follow` tries that release once the daemon says `unknown_format`. One stray packet in a fade can make it say so, which costs a stale daemon two restarts.
So such a trial blames no release, and the pause between tries doubles from 15 s to 15 minutes. Only a signed, fresh answer makes the change last.
A test's daemon answered 5.1 s after the change, where 695f3921 took 7.5 s with its servers' restart. No second format exists yet, so that test changes only which line has the true air.

**What this does not defend against.** Whoever has the root key can run code on every desk that has the timer on, as the daemon's user and as any other but root who reads with the command. The installer checks the modes of its own files and folders, but not of their parents. A site that never hears a later signing installs the withdrawn one.
A release that passes its trial and fails later stays until `kestrel upgrade back`. Libraries inside other programs, and Debian's own, are not upgraded.

## Part 3: rebuilds, and the steps of an upgrade

`kestrel rebuild` converts the running feed's own checkpoint, each value by its spelling. An export and `create --root` lose whose each key is, and ask the operator five things that the feed knows.
It refuses to move a field or change a channel, since the record of streams and the seats go by their numbers. `kestrel upgrade --check` reads a disk, because the new program cannot call the old servers.
Its sentences repeat the changelog's by hand. Compiling the changelog in would have rebuilt the program at each edit of it.

## Part 4: the terminal alone, and arm64

Both programs share the objects of the desk's commands, and five functions in `program.h` are all that differs. The receiver's package has 3.2 MB and needs 12 of Debian's libraries, where the whole program's has 9.5 MB and needs 19.
Debian has no static fmt, spdlog, ISA-L, toml++, simdjson or Prometheus client. A static libarchive was not tried.

`make arm64` unpacks Debian's arm64 libraries into the build folder, and takes 12 core-minutes without a cache. It compiles with a signed `char` and no fused products, as x86 has them.
qemu-user lacks the socket options that a terminal needs, so the test plays a recording to the core at 5% loss. All 40,000 records of `market` came out as on x86, and as they were published. So did those of `registry`, which CI leaves out for time.
