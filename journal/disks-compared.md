# One flat disk against several

[disks.md](disks.md) tells how the periods are chosen. That takes a forecast of every terminal's cache, and a search.
Now that `market` codes to 50 MB, one flat disk turns in 17 s, which already meets the 20 s target. So we asked whether
the machinery earns its keep.

The rival is 668cc67: every page at one period, and no hot disk. Its parent, d927397, is the product. Both played the
`quarter` run of `lab/measure/scripts/weather_runs.py` side by side: `market` at scale 0.25 with a cache of 10 MB, which stands
for 40 MB at full size, and 30 terminals. There was one run of each, and neither broke a promise. The machine's load
average was over 300, but both senders reached the same air, 754 and 759 packets a second.

| Seconds | Reads | Several disks | Flat |
|---|---|---|---|
| 500 new whole records, median | 78 | **12.5** | 15.6 |
| The same, p99 | | **14.1** | 16.5 |
| From power-on, a hot watchlist, median | 9 | **4.8** | 18.4 |
| From power-on, 500 prices, median | 5 | 19.4 | **17.4** |
| From power-on, 500 whole records, median | 4 | 43.9 | **17.2** |
| A pinned snapshot, median | 18 | 40.5 | **19.2** |
| Pinned attempts that aborted | | **0** | 1 of 19 |
| Measured cycle | | 51.9 | **18.4** |

We keep the several disks, because they win the row that ranks highest, and the flat disk misses the 5 s target for a
watchlist. But the margin is only 15 to 20%, where we had expected a factor of two. The kept disks must still turn within
their own targets, and they and the hot disk take much of the air that the unkept pages could have had.

The flat disk is plainly better for a cold terminal that wants whole records, and so after every long fade. A feed whose
terminals restart or fade often might prefer it. There is no setting for that.

Not measured: full size, where both runs were spoiled by other work on the machine, and a cache of 64 MB. There the whole
market fits, so a warm terminal should wait for nothing under either design.
