# Takeover

## The problem

Terminals should answer with new versions within 1 s of losing the broadcaster. Two senders at once would ruin the
link, and a takeover must not cost terminals their caches.

## One sender

The epoch in the log makes a second writer impossible, but not a second sender: a deposed broadcaster can still send
what it has. So sending is a lease. The sender counts 300 ms from the moment before its last successful append, and
standbys count from after they applied it. No clocks need agree.

Two details were easy to get wrong. Applying an entry renews the lease, so a server that wakes from a pause must stand
down before it applies its successor's entries. And in a planned handover the successor starts as soon as it sees the
entry that names it, so the old broadcaster stops sending before it appends that entry.

An append of unknown outcome was first going to be a state of its own, resolved from the watch. It turned out
unnecessary. The term just ends, and the entry, if it committed, arrives like any other.

## How long to wait for a monitor

A broadcaster that commits but is not heard looks healthy to the log. The figures are from the fault to a terminal
reading a new version, and include the link's 270 ms.

| Commit | Wait | Cut from the air | Killed, paused or cut from its peers |
|---|---|---|---|
| `00d666b` | 500 ms | 1.2 to 2.1 s | 0.6 to 0.9 s, and 1.0 to 1.4 s for a one-way cut |
| `5cc59ef` | 150 ms and four report intervals: 250 ms on the full link | 0.62 and 0.67 s | 0.58 to 0.62 s in 9 faults, none one-way |

The first row is from eight fault runs, and the second from one at full size. Other work shared the machine in both.
The gain is not all from the wait: reports also became six times smaller between the two, so the replay was shorter.

The 500 ms had been sized for a slow link, which holds reports for up to 300 ms to fill a block. Tying it to the report
interval keeps that and frees the fast link. A shorter wait showed that a monitor must never wait for its own server:
it used to take the broadcaster's lock to pass on each block, and so went deaf while a large version was applied.

When nobody is heard the wait doubles up to 8 s. That would make recovery slow, because after the air returns the hole
must still be replayed. So heartbeats also carry the newest report heard beyond the hole, which cancels the back-off.

## Takeover storms

With a load average of 120 to 150 on 32 cores, full-size runs had about 300 takeovers in 520 s, of which 17 were
injected. No promise broke, but 12% to 24% of updates were refused. Each new broadcaster stalled like the last.

Backing off after each takeover was the obvious cure. It would also have slowed the second and third of a series of
real faults. What tells starvation from faults is how common the stalls are, so the timeout is now three times the
fifth longest stall in 10 s, between 0.3 and 1.5 s. The lease stays at 300 ms, so safety is untouched.

| Test | Fixed timeouts (`e5e9ff2`'s rule) | Stretching (`5bbadf6`) |
|---|---|---|
| Stop the broadcaster for 0.1 to 0.6 s, 54 times in 40 s | 34 takeovers | 2 |
| Three servers on two cores with 10 or 12 busy loops, three runs | 7, 1 and 0 | 1, 8 and 1 |

The second test settled nothing: the rest of the machine's load ranged from 88 to 360 and swamped the difference. The
same change put a turnstile before the sender's lock, which a sender that is behind could otherwise take again at
once. That was found by reading, and its share of the storms was not measured.

The price is that a real fault during such a spell takes up to 1.5 s to notice.
