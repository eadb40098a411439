# A successor that goes on with its predecessor's sums

**It was not built.** This page says what it would gain, and what stands in the way. The obstacles were read from the code, and none was tried.

## The problem

On `memo` at full size, a killed broadcaster adds 3 to 5.5 s to every open read of whole records, though terminals have new versions again after 0.6 s. One traced kill put the flat disk 4.25 s behind.

| Part | Seconds |
|---|---|
| The air was silent. | 0.34 |
| Pages that may not have left, or been vouched for, aired again. | 0.6 |
| Pages that some terminal may still have been mending aired again. | 3.06, by arithmetic |
| The rest was not traced. | 0.25 |

Without the third row it would be 1.2 s. That row cannot just be cut: [6.9% of terminals](lost-turns.md) are mending something older than 1 s, and each would wait a further turn of 66 s.

## The options

| Option | What stands in the way |
|---|---|
| Air again only what the monitors name | Those 3 s are for the terminals' own losses, which are independent and which no monitor sees. Among 300,000 terminals, some lack every row. |
| Air those pages again later, or thinly | It is the same air, so reads that are open then pay as much, and the terminals that lack a page wait longer. |
| Air only sums over the old rows, in a burst of about 0.15 s | The format has no such sum. A stream has one far-reaching sum at each regular place, which has aired already, and any further sum reaches back over 16 rows of a class. So it takes new rows to get new sums. |
| Go on with the old streams, under the successor's epoch | A terminal closes its decoders at the first manifest of a new epoch. So those of 0.7.0 would lose what they were mending, and the setback would have to stay for as long as any is in the field. |
| Go on with the old streams, under the predecessor's epoch | Terminals of 0.7.0 would follow. But a server would sign as another epoch, whose last manifests it may not have heard. Two signed manifests could then give one row two meanings, and a terminal that mixed them would solve for nothing. |

The last two also need a standby to hold every row of the window, which is some 30 MB on `memo`, with no hole. Today its monitor keeps only what mends the usual loss, and passes over the long sums.
A successor that lacked one row would have to fall back on the setback, so both paths would stay.

## What to do

The sound design is the fourth: a manifest says which streams it continues and from which row, and a terminal forgets what the predecessor vouched for beyond that row. It pays only once terminals of 0.7.0 need no setback, so it belongs with the next format of the air.
Until then a true failover costs these 4 s once, and [needless ones](stalled-servers.md) are what could be removed.
