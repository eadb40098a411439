# A small cache passes its limit beside large models (open)

**Found by** the simulation, in seed 8109756 of 10,000.

**How it showed.** A cache of 263,899 bytes held 274,835. Its models took 96 KB and arriving packets 57 KB, which left it under 144,000 bytes.
That is [the manual's exception](../../docs/terminals.md#the-terminal-file), but the simulation allows at most 200 KB for the models and that room together.
The check is stricter than the manual, and stays as it is.

**What was tried.** The 144,000 bytes were cut by what the models take over 56 KB, which is the simulation's bound. Sixteen scans of long keys then ran in a cache of 256,000 bytes:

| Models | Keys in a scan | As it is | With less room |
|---|---|---|---|
| 107 KB | 2 | It holds 284,684 bytes, and all end. | It keeps its limit, and all end. |
| 107 KB | 300 | It holds 288,120. Fifteen end, and one is refused. | It keeps its limit, and fifteen have not ended after 400 s. |
| 206 KB | 2 | It holds 381,956, and all end. | It holds 281,864, and none ends. |

Tables and the least rings take 50 to 70 KB of that room, and each page of such keys 23 KB. So the limit can be kept only by starving reads that end today, and the change was undone.

**Test.** `LargeModels.ASmallCacheKeepsItsLimitBesideThem` is a strict expected failure.
