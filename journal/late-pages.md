# Pages that air later than the ring reaches

## The problem

About one seed in 700 of the simulation starved a read, always in a cache of 100 to 320 kB on a link that reports had filled. A page there arrives 10 to 190 versions
after the one that it was coded at, and the reports in between are larger than the whole cache. So the terminal could bring no page up to date, at any airing.
A scan had the same trouble with pages that came in time: the ring was cut, and took its first page before the second had aired.

## The options

| Option | Verdict |
|---|---|
| Have the sender air pages sooner | With packets of 9,000 bytes it would need a lag of about three packets. A terminal may also have any cache. |
| Keep the key changes of reports that leave the ring | They alone can pass such a cache, and it does nothing for fields. |
| Log the edits of each item that a read lacks | Chosen for items. A log holds one value for each field, and 16 bytes for each difference. |
| Keep a page of keys decoded, and apply each report to it | Chosen for keys and scans. The last change to a slot wins, so it needs no log. |

Both start only when they are needed: after an airing that came too late, or for a page that a scan waits for. So an ordinary terminal pays nothing, and a cramped one
waits for one more airing. All twelve seeds that we had then finished their reads.

Our first test passed with the logs switched off, because its records were rewritten whole sooner or later. The stricter one showed that logs of whole edits, at 64
bytes each, got a scan of 400 records refused.

## Snapshots that only finish under a lighter load

With every seed given bulky records, 21 of 200 needed the lighter load, which makes 1% of all seeds. We read 16 of them. In 11 the records aired as rows: each update rewrites
a whole record, so the old values need as much air as the reports, against a share of 5 or 15%, and no terminal holds the record. The value at the snapshot's version is then
nowhere. The simulation drew new keys after each abort, so trails could not help. Without row disks, 10 of the first 700 seeds needed the lighter load, against 8.

Two of those seeds had a fault of their own. A group that moved to the row disk left its slices queued on the flat disk, where each was charged as minutes of that disk's air.

The simulation now leaves such seeds out of its limit of 1%. In its place it demands of every seed that a snapshot which is tried again with the same steps finishes
under the full load. Three more faults stood in the way of that. A scan's pages of keys were not kept from one try to the next. Two snapshots with the same first step
shared a trail, and replaced each other's second. And logs and followed pages were dropped at each gap, so a terminal that gave up one every 10 s never had two airings in a row.

Near e1b3f4b, 600 fresh seeds all passed. Five of them were among those that the limit leaves out.

One fault test is still red: snapshots in a cache of 256 kB, on a feed planned for 1.5 MB, fail two rounds of eight after a fade. The page receiver takes 120 kB of that
cache, the rings 49 and the old values 63. It passes only if neither the receiver nor the old values are cut, and 20 kB less of old values is not enough.
