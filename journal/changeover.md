# Upgrading desks days before the feed

**The problem.** Release 0.5.0 airs format 4, and no terminal reads both that and format 3. The changelog told operators to upgrade the desks and
the servers together, which nobody can do with 300,000 desks. dpkg also removes the old program as it installs the new one.

**The design.** The package `kestrel` copies 0.4's program to `/usr/lib/kestrel/earlier` before it is unpacked. `kestrel terminal` then runs that as its child,
on the real state folder and the real HTTP address. Beside it, it runs a trial terminal of its own on a copy of the floor. Once a channel of the trial is live, it stops the child,
marks the state folder and serves. The other way is the same: while this release has no answer and hears another format, it has the earlier program read one key
on a copy of the floor, and gives way if that succeeds. While the child serves, `kestrel read` and `kestrel value` become the earlier program, so a desk's scripts see no change.

Only the last option was built. The others fell on paper.

| What could cause the switch | Why not |
|---|---|
| Nothing: the new program reads both formats | It would keep format 3's repair, codecs and cache for one day's use. |
| A date in the settings | The change may be put off, and nothing can tell the desks. |
| The old program says `unknown_format` | One unsigned packet in a fade makes it say so. |
| A seal of format 4 with a good signature | A recording of a rehearsal has those, and so has a retired key. |
| The trial says `not_entitled` | One unsigned bit makes it say so. So a desk that has missed both the change and the start of encryption switches only once it has its seat. |
| **The trial could answer** | Chosen. It needs the signature, a key and a lineage that the floor allows, and a version later than the trial's start. It costs one more tuning-in, about 2 s. |

**Unicast.** Two programs cannot both hear one unicast port. This release keeps the port, and repeats each datagram to the child on loopback, within 30 ms. The child gets a settings file
of its own, which also lets `terminal.toml` have the new settings early.

**Relays** need nothing. Each release's relay passes the other's packets, since it checks only the checksum.

**Programs that link the library** get no such help. `libkestrel0.4` stays installed, and its programs answer until the change. Those of 0.5 say `unknown_format` until then, and go live by themselves.

**Measured** with real programs of 0.4.0, three servers, 1,000 records and one busy publisher, by `make upgrades ONLY=0.4.0`, in one run on three shared cores:

| Desk | From the servers' stop to prices | The same, going back |
|---|---|---|
| On the group | 7.5 s | 9.1 s |
| On unicast, behind a relay of either release | 7.6 s | 9.1 s |
| Off at the change | 4.1 s from its start | 9.2 s |

In one run of the lab's `market` at full size, with its updates playing and everything on three shared cores, the new servers were on air 4.6 s after the old ones were told to stop.
A read of 51 prices was answered after 16.7 s, on the group and on unicast alike. The disks were in memory, and the new programs already in place, so the operator's own steps add to that.
While the child served, its parent took 25 MB, and 0.4% of a core on the group or 3.1% on unicast. The child lost no packet in 26 s.

**Tests.** `test_changeover.py` uses a script in the earlier program's place, since CI has no time to build 0.4.0. `test_packages.py` runs the packages' scripts under dpkg. No test runs systemd itself.
