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

## Keeping the cycle's place

After the air was rebuilt, failovers still took 0.6 s, but the cycle did not survive them. On full-size `market`, with the
broadcaster killed every 10 to 13 s and started again, the longest wait for a page was three times the quiet 22 s. A table of each
group's airings and waits in every 5 s, taken from the tap, showed the causes one after another.

| Commit | Change | Longest wait | Announced |
|---|---|---|---|
| `9ff2c24` | A standby knows what it has overheard, and takes the rest to follow the last page heard | 66.9 s | 97.1 s |
| `9309bbe` | The sender commits a bookmark. Rates are metered by the feed's clock | 46.4 s | 35.6 s |
| `700b3d7` | Unfinished blocks are no airing, and a server that has just joined claims last | 27.8 s | 28.7 s |
| `5acf284` | The same code for this, with the machine to itself. The quiet cycle was 21.7 s | 23.9 s | 24.3 s |

Each row is one run of 200 s on 8 cores. The first and third shared them with another bench.

- **The guess was wrong.** Pages air by urgency, on several disks in a group, so the last page heard says little about the next.
- **A replay looked like a flood.** A restarted server met a minute's changes in 6 s, and planned for ten times the real rate.
- **Salvage hid a loss.** A standby took frames from the blocks that a dead sender had left without parity, and passed over those pages.
  This showed only once the bookmark had removed the larger error, as waits of exactly two cycles.
- **The newest server won the race**, being next in line, and aired no page until it had trained its models.

| Where the place could come from | Why not, or why |
|---|---|
| A cursor for each disk, in the beacon | It needs pages to air in order of number, which new pages and moving disks break. It costs air. |
| A peer, asked at start | Nobody has it after a full stop, and a standby with a deaf monitor does not know to ask. |
| A file on each server | It misses what aired while that server was down. |
| Each airing, in the log | The pages that aired before the checkpoint stay unknown. |
| **Every page's age, in the log twice a second** | It covers all of these, and runs of pages keep it small. |

One more cause showed under slow disks, again as a wait of two cycles (44.6 s). Such a sender sends in fits, so its unfinished blocks
were older than the transit that it took back. With transit counted in sending time (`b1dcbc7`), the same seed gave 26.1 s. It still
announced 46.7 s after a stall, and the cause of that was not found.

Only the log's bookmark was built. It does nothing for a group that airs record by record, whose order is too large to commit.

Nothing can air during an outage, so the longest wait is then the cycle plus the outage: 42 to 66 s in runs with every kind of
fault, which take the whole air away for up to 30 s. Those runs announced 50 to 76 s.

## What is still over 1 s

A broadcaster that can send to its peers but not hear them takes up to 1.3 s, probably because etcd's leader must first notice and
step down, and the election follows. A shorter election timeout than 200 ms would close that. It was not tried: a vote needs a sync on
each side, so a feed on which every sync takes 120 ms would risk electing nobody.

## The rules in 0.5.0

These are the thresholds that the designs above and their successors came to. Monitors are distant when reports take 200 ms or more to reach them.

| Event | What happens |
|---|---|
| No entry comes for a lease. | The sender falls silent, and the standbys try to swap the epoch, 30 ms apart. Only one that has applied the whole log succeeds. Those that joined in the last 20 s or have a slow disk go last. |
| The same, but the broadcaster's heartbeats still come. | Standbys wait for 1 s, since it is probably only busy. |
| Its commits take over 50 ms for 0.8 s. | It hands over if another server commits three times as fast. Where commits have long been erratic, that must hold for 2 s. A slow etcd leader offers its leadership likewise, at most once in 30 s. |
| Its lease keeps running out, as when it applies versions slowly, and its reports go unheard or fall 4 s behind. | It hands over to a ready server once that has gone on for 2 s. |
| Monitors miss a report and hear later ones. | After 0.2 s it sends again from there, and the beacon tells terminals to wait for that. |
| Every monitor loses a tenth of the air, or all of it. | It asks the others for quick probes, and hands over to one that would have delivered [clearly more](choosing-an-uplink.md). |
| Packets arrive, but bring no new report for 0.35 s, or replays close no hole for 2 s. Distant monitors get 2 and 4 s. | It hands over to a server whose probes are heard, or that cannot probe. The wait doubles up to 8 s while that does not help. Time in which no monitor got to listen does not count. |
| A large report is still missed when its 10 s leave time for only one more airing. | It hands over likewise, once for each report. |
| A report is unheard for 1.2 s. | New batches are refused, and the air goes on. |
| 14,336 versions or 28 MiB follow an unheard report. | It is given up. Terminals then need their pages again, so publishing is refused until a broadcaster has sent every item while the air was heard. The log records that. |
| SIGTERM or `kestrel handover` | It stops sending and commits an entry that names its successor, which starts at once. |
