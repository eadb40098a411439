# Pages through bursts and heavy loss

**The problem.** In 0.1.0 a bulk block of 255 packets was all or nothing, because one signature covered it. A burst of 100 ms ruined every
block that was under way. At 7% loss whole records never arrived, and at 10% nothing did.

A read of 500 records needs about 1,000 pages, so a turn that loses one page in a thousand costs it another turn. The wait goes by the
logarithm of the share lost. What matters is to lose nothing in usual weather, and not to lose everything in the worst.

## The options

- **Whole blocks** with more parity.
- **Parity across blocks:** less in each block, and 4 blocks of parity over every 44.
- **A manifest and salvage.** The signature covers a head of three packets, which has parity of its own and a digest of every other packet.
  A block that cannot be rebuilt still gives each frame that lost no byte. The manifest and its parity take 7 packets of 254.

Only salvage was built. The table is from a throwaway simulation of the packets alone: four blocks interleaved at 2,600 packets a second,
pages of 1.9 packets, and the same data in every row. Each cell is the share of the pages lost, then the median and p99 wait for 1,000 pages, in seconds.

| Data + parity | Turn | 5% loss | 7% | 10% | 20% | 20 ms every 2 s | 200 ms every 5 s | 1 s every 15 s |
|---|---|---|---|---|---|---|---|---|
| Whole, 226 + 28 | 29.3 | 0.01%: 29, 38 | 0.8%: 50, 77 | 26%: 146, 232 | All | 2.3%: 49, 111 | 8.3%: 58, 117 | 8.6%: 53, 107 |
| Whole, 220 + 34 | 30.1 | None | 0.02%: 30, 55 | 3.3%: 60, 94 | 99.6% | 1.4%: 46, 86 | 7.8%: 60, 135 | 8.5%: 54, 127 |
| Across, 241 + 13 | 29.9 | None | None | 50%: 235, 494 | All | 0.01%: 30, 30 | 4.5%: 47, 114 | 8.2%: 50, 127 |
| **Salvage, 223 + 27 + 4** | 30.0 | Under 0.01%: 30, 50 | 0.3%: 50, 63 | 9.3%: 94, 148 | 48%: 299, 487 | 0.4%: 49, 72 | 4.0%: 58, 112 | 6.9%: 54, 112 |
| Salvage, 237 + 13 + 4 | 28.2 | 6.6%: 81, 126 | 17%: 119, 188 | 26%: 157, 249 | 48%: 280, 426 | 0.8%: 52, 78 | 4.1%: 55, 106 | 7.0%: 50, 85 |
| Salvage, 210 + 40 + 4 | 31.9 | None | None | 0.04%: 32, 63 | 45%: 297, 471 | 0.2%: 36, 63 | 3.8%: 61, 106 | 6.9%: 57, 119 |

## Why salvage

We expected it to win everywhere, and it does not. For the same air, whole blocks are quicker at 7% to 10% loss, and parity across blocks is
quicker in short bursts. But both have a cliff, past which no read ever ends, and salvage has none. It also halves the pages that a burst of
200 ms takes, and a warm terminal pays for each of those in memory until it airs again.

Parity across blocks has a cost that the table leaves out. A terminal must hold 4 s of the air, which is 15 MB, or keep running sums over all of
it, which is 1.3 MB and four multiplications of every byte. `wide` leaves room for neither.

No option helps against fades of a second. They take 7% of each turn, and it takes two to four turns to have everything.

## How much parity

Parity and the head's parity take 10% of the link, more than anything else but pages. We looked for air to give back, and found little.

| Saving | Gain | Why not |
|---|---|---|
| Parity for 1% loss alone: 13 packets, not 27 | Turns 6% shorter | At 5% loss a cold read takes nearly three times as long. |
| 26 packets | 0.4% | At 5% loss one block in 6,000 fails, which spoils the first turn of 2% of the terminals on `market`. With 27 it is under 1%. |
| Two packets of head parity, not four | 0.8% | Bursts of 200 ms take a third more pages. |
| No interleaving | 0.6 MB of cache | Bursts of 8 packets make half of the cold reads wait for a second turn. |

The 49 bytes of IP, UDP and packet headers take 3.3%, of which 21 bytes are ours. Four bytes fewer would be 0.3%.

With the shipped cores on `market`, whole records came 20.6 s after power-on at both 1% and 5% loss, in 21 to 37 s at 7%, and in 40 to 100 s
at 10%. [The weather page](measured/weather.md) has the benches.

## How large a frame

A salvaged frame needs every one of its packets, so at a loss of p a frame that touches k packets comes with a chance of (1 - p)^k. Frames were
cut at 16 KB, and a read of 500 records in large pages was seen to go unanswered for 200 s. Nothing was stuck: 83% of the frames were lost, and
500 × 0.83^n takes 33 turns to fall below one. At 51% it takes 9. We had put this down to the weather, and eased the test from 25% loss to 15%. That was wrong.

| 500 records of 150 bytes of noise, simulated at 4 Mbit/s | Cut at 16 KB | Cut at 4.4 KB |
|---|---|---|
| 25% loss, small cache: frames lost | 83% | 51% |
| The same: five reads in a row | 236 to 532 s | 61 to 84 s |
| 20% loss, from power-on, ten seeds | 111 to 224 s | 65 to 138 s |
| Cycle at full size after 40 s: `registry`, `sealed` | 59.0 s, 204.4 s | 59.1 s, 205.7 s |

Smaller frames would cut up the pages of `wide`, which are under 4.4 KB, and its cache has no room for their entries. Pages of keys and models
are never cut.
