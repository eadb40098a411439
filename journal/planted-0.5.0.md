# Every planted bug, for 0.5.0

The whole set had never been run to its end. At eb06411d, 470 of 474 were caught, in half an hour on four cores.

| Bug | What was wrong | What was done |
|---|---|---|
| Luck passes for a better uplink | At a thousand packets a second, the margin alone rules luck out. | A test on a slow link catches it. |
| A transaction is refused by a later lineage | The terminal was still tuning in, so the second read waited and was never refused. | The test first waits for a read in the new lineage, and catches it. |
| A write does not wait for a second site | Its test needs `kestrel-lab`, which the scratch tree did not build. | The tree builds it. |
| A simulated channel that is behind is read with the others | It was held against six seeds, and seeds shift with the air. Three of the first 50 catch it, and none of those six. | The entry is removed. The same edit stays planted, against `Channels.NeverMixVersionsThroughSeparateLosses`. |

At 3087ff70, 503 of 504 were caught. The survivor, in a snapshot's search, had been caught by the luck of a churning market. It now has a test of its own, which catches it.
