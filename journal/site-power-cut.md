# A site's power cut, on separate machines

## The question

Does a site's real power cut in a burst lose anything, and does its rejoin over a thin line starve commits?

One machine cannot answer it. Killed processes there keep the page cache, so a write that was never synced survives, and all sites share
one kernel, one disk and one network stack. [The random faults](sites-under-load.md#random-faults) had old and empty disks, but none that was cut in mid-write.

The smallest trial has six machines: five servers as 2+2+1 with three cores each, and one of four cores for the link, the publishers and six terminals.
It plays `burst` at full size for seven minutes with `trial.py`.

## The trial

This is one run of commit eb06411d, on AMD EPYC virtual machines joined by tunnels, with round trips of 8, 20 and 25 ms. A power cut ends the programs,
closes no connection, and drops what was not synced. Each cut fell in a burst of 200,000 updates a second.

| At | Fault | The air was silent for | Terminals had new versions after |
|---|---|---|---|
| 86 s | The broadcaster's site lost its power. It returned 16 s later, with 20 Mbit/s for each server. | 0.53 s | 0.87 s |
| 286 s | The new broadcaster's site lost its power. It returned with empty disks and 50 Mbit/s. | 0.36 s | 0.71 s |
| 387 s | All five lost their power, and started 3 s later. | 18.0 s | 18.4 s |

**Nothing was lost.** 15.4 million record updates were acknowledged, 111,945 records were read back, and 1,643 answers were checked. The checker at first objected to
the new lineage, since we had noted the last cut 1.2 s too early. With its true time there was no violation. The publisher gave up 858,000 updates that were refused while the servers started.

**The rejoin did not starve commits.** With one site out, there were 13 to 16 versions a second while it tried to join, and 15 to 18 once it had joined. In the second outage there were 35 to 39.
The first figure is low because the broadcaster and etcd's leader then stood 25 ms apart.

**But neither site rejoined until its line was widened,** after 132 and 247 s. Each then voted within seconds. etcd's snapshot, of 128 MB, filled the line,
so the sponsor's answers took over a second. The joiner took that for a sponsor that cannot write, and began again, about twenty times.

## What was changed

A joiner now takes the growth of its own log for progress, and bears with a silent sponsor while its copy grows (`JoinPatience`). Unit tests hold that rule.

On one machine, with a log of a few megabytes that needs no snapshot, both the old and the new program rejoined at 4 Mbit/s. At 1.5 Mbit/s behind a queue of 2 s neither did in 70 s,
though the new one gave up twice and the old one nine times.
