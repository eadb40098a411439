# Reads that starved, or were refused wrongly

All figures are from a busy 32-core machine, with a load average of 15 to 45.

## A pin inside a fade, in a small feed

A snapshot lasts 8 s at the shortest cycle, once the clock's doubt is taken off. A pin in the middle of a 10 s fade is 5 s old when
the signal returns, and repair at its set speed of 3.3 took 3 s more. So the test of that case passed or failed by tenths of a second.

| Option | Outcome |
|---|---|
| Raise the set speeds | It would take air from the pages of every large feed. Not built. |
| Give repair the air that pages leave idle, within `repair_share` | Chosen |
| Let it pass `repair_share` too | Not built. The setting promises a bound, and half a second is margin enough. |

| From the signal's return to prices, after 10 s | Before | After |
|---|---|---|
| Real processes, 30,000 records, 2 Mbit/s | 2.8 to 3.4 s | 0.55, 0.60 s |
| Simulated, 2 Mbit/s, 30 ticks a version | 2.9 to 3.1 s | 0.55 s |
| Simulated, 40 Mbit/s | 1.4 s | 0.16 s |
| Simulated, 200 kbit/s, 30 ticks a version | Given up at 5 s | The same: the share is too small |

A fade in a new feed was given up for another reason than the first guess, which was that the rate meters start cold. Fades from
1 s and 3 s were repaired, and one from 8 s to 18 s was not. Row 0 stood for "not set", so it left the window when its first report did.

## Range reads

A scan held a new key only when it next ran, after the report with the key's whole record had passed. The key then waited a turn, in
which another was listed. The record could have been fetched again from the ring, but a small cache has almost no ring. So a scan
subscribes to its range, and the key is held as its listing is applied.

Removals starve a scan with a limit in the same way, since later keys move into it. It now collects a reserve past its limit, of twice
what removals took while it waited. A shorter answer with `more` set would have been simpler, but wrong for a caller who wants the first n.

## An added field

A terminal learns of a schema before it applies any report in it, so the new groups are blank at its head. It stores empty pages at that
version, and marks them in the records that it tracks, which serves watches beyond the cache. The stall of one cycle, 20 s, is gone.

## A crowd of watches

Each answer walked every open read several times, and each scan decoded its keys at every version. With running totals, and scans only
after keys have changed, 1,400 watches of 80 keys have silences of 1.0 s at most, where they had up to 27 s.
With 200 keys each, half must be refused. One refusal at a time held the core for 15 s, so they are now weighed once and refused together.

## The first pages after a start

No page airs without a model. Plain pages would need none, but are several times as large, and warm terminals would evict good pages for
them. So the first model is learned from a few pages, and the sender replaces it at once.

| Sample, on `wide` | Training | Pages larger than with the full sample, by group |
|---|---|---|
| 8 pages, chosen | 0.8 s | 1 to 13% |
| 32 pages | 1.3 s | 0 to 3% |
| 96 pages | 2.3 s | Under 1% |

On `market` and `registry`, 32 pages still took over 3 s. With 8, the first page of `market` airs 6.1 to 6.7 s after a server's launch, where it took 12.7 to 13.2 s.
The status is unhealthy until pages air.
