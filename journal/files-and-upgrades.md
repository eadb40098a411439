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
The broadcaster sends them in flow 9, within `--share` of the link (2% by default, and never over a quarter) and within each channel's cap, and holds them back while reports queue.
It deals them at random among the channels, so a dish with one tuner gets the file too. They are never enciphered.
A file is cut into blocks of at most 64 pieces, and a Cauchy code makes 256 of each, of which any 64 give the block. Blocks take turns, so it does not matter when a terminal starts or what it loses.

**Receiving.** The daemon takes flow 9 out before its cache sees it. A thread appends each checked piece to a file under `files/.parts` in the state folder, and reads those files again at a start.
With enough pieces it decodes into a hidden file, compares the hash, syncs and renames. A later signing of a name replaces an earlier one, and never the reverse.
The quota counts whole files, and all that an unfinished one will need. To make room, only files that were signed earlier go, so two never evict each other. Releases for another architecture are ignored.

## Part 2: upgrades

| Way | Verdict |
|---|---|
| `dpkg --install` | Scripts from the air would run as root, a power cut leaves half a package, and going back needs the old package, which a site may lack. |
| The daemon replaces itself | The program that parses the air could then write programs, and a broken release would have to undo itself. |
| **Releases side by side, and a link** | **Chosen.** One rename installs, and nothing from the air runs as root. |

A timer, off by default, runs `kestrel upgrade install` at the site's time. That is always the program that the site installed by hand, so going back never depends on new code.

1. It reads the manifests in the daemon's folder, and trusts nothing there. It takes the highest release that the root key in `terminal.toml` has signed for this feed, this architecture and this air,
   that is later than both the packaged and the installed one, and that has not failed here before.
2. It copies the package into a private folder, and checks the size and hash of the copy. It unpacks that with `dpkg-deb --extract`, which runs no script, and syncs.
3. It names the release in a file `trial`, which it keeps locked, and restarts the service. The service starts the packaged program, which becomes the release on trial while that lock is held, and otherwise the later of `current` and itself.
   So after a power cut the old release runs, with no step of recovery.
4. The trial passes if the daemon names the manifest's release, has its receiver of files running, and reads whole records at rising versions for a minute, within ten minutes. Then `current` moves.
5. Otherwise the old release is restarted. If that reads the feed, the package's hash is noted and never tried again. If it cannot either, the fault may be the sky's, and the next run tries again.

**The floor and the saved portfolios.** Root never writes in the state folder. Before the packaged program becomes a release on trial, it copies the folder's small files aside, as the service's user.
After a failed trial it puts them back and drops the saved cache. It keeps the trial's floor if that is readable and no lower, since the trial may have given answers.

**What this does not defend against.** Whoever has the root key can run code on every desk that has the timer on, as the daemon's user. A signed release cannot be withdrawn, except by a later one.
A release that passes its trial and fails later stays. Libraries inside other programs, and Debian's own, are not upgraded.
