# Compressed pages with logs against bit-packed prices

A terminal keeps each page as it aired, with a log beside it ([terminal-cache.md](terminal-cache.md)). Every read of a new
price pays to decode part of a page and replay its log. The obvious alternative is to decode the first group once.

The rival is 03bf7e3, on the product's d927397. Each column of a page becomes fixed-width codes: steps of the page's
common tick from a base, or an index into its own dictionary. A change is written where it lies, and the page is packed
afresh if the value has no code. There is no log, and later airings are ignored. The broadcaster's forecast counts the
packed size, so the schedule still knows what terminals hold.

Both played the `quarter` run of `lab/measure/scripts/weather_runs.py` side by side: `market` at scale 0.25 with a cache of 10 MB,
and 30 terminals. There was one run of each, and neither broke a promise. The load average was over 300, so the
milliseconds and the processor shares say only which is larger, if that.

| | Pages with logs | Bit-packed |
|---|---|---|
| 500 new whole records, median | **12.5 s** | 14.7 s |
| The same, p99 | **14.1 s** | 16.1 s |
| Peak resident memory, with the cache full in both | 22.8 MB | 23.0 MB |
| 500 new prices, median | 44 ms | **30 ms** |
| Processor share | **2.2%** | 2.6% |
| Packets a second that the sender reached | 754 | 737 |

Packing saves about a third of a price read. The rest is finding the keys, which it does not touch. It loses the main
number by 2 s, of which the slower sender explains about 0.3 s. Our reading is that packed prices take more room, and
push other pages onto the unkept disk. Nor does it save processor time, as we had guessed it would. We did not profile
that. The likely cause is repacking, when a price leaves its page's range or its tick.

We keep the pages with logs. They also need no second format, and no special case for one group.

Not measured: the packed bytes for each record, and full size with 64 MB. There the risk is greater, since `market` only
just fits, and a few more megabytes would turn a read that is answered at once into a wait of seconds.
