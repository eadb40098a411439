# A lineage for each generation

## The problem

Three or five servers kept their lineage through a restart of all. With every disk put back from a copy they issued
versions a second time, and a terminal that had been off mixed both histories. Nothing on a disk says that it is a copy.

## Options

| Option | Verdict |
|---|---|
| The air names its ancestry | Caches would survive a clean restart. It needs new frames and a new rule in the terminal's cache, and still needs an order of the branches. [Built later](lineages-on-air.md). |
| Salvage the best disk and write a permit, as a lone server does | The best log's server may have no checkpoint that meets it, or no room for one. For a moment one disk alone would hold the feed, and every other server would fetch a whole checkpoint. Not built. |
| The seeder gives the log a new lineage, and notes the version at which it left the old one | Chosen. The entries stay, so the receipts do. A server relabels its state in memory. |

The rule for disks still ranks logs by the lineage of their permit. Had it used the lineage on air, a seeder that
crashed before anybody joined would have made all the other logs count as lost. So the rule's models stand unchanged.

The first generation gets a new lineage too, since the bundles that `create` wrote are copies like any other.

## Which number

| Option | Verdict |
|---|---|
| The clock in microseconds, as for a restore | An abandoned site that is switched on while its successor is silent would take the feed back. Three servers never did that. |
| One more than the log's, or a random step | An old copy would come out below a lineage that terminals know, and they would be stale until a restore. |
| The permit's lineage, plus a hundred-thousandth of the time since | Chosen. The clock orders generations. A created feed always stays below a restore, and a restored one does for 100,000 times the span between the two restores. [A hundredth was too much](bugs/abandoned-site-took-feed.md). |

It also stays below a higher lineage that the seeder has heard. The clock is the median of the servers', and if it is behind,
the step is random, and [too short to pass a right one](bugs/old-disk-after-a-flat-battery.md).

## What survives

A seed waits for every server and takes the best log, so one current disk beside any number of old ones keeps every
update. If the logs are all old but a checkpoint is later, the servers wait for `recover` on that server.

If no disk that answers holds an update, nothing can keep it. The servers' state is then bit for bit that of a feed which
really stopped at the copy, they hear nothing from terminals, and the air stores nothing. Any rule that refused to start
there would refuse every clean restart. The same holds of a disk that the operator excused and that comes back later:
updates have been acknowledged on the new branch by then, and the two cannot be merged.

## The cost

At first terminals reloaded after each start without a running quorum, and two starts from copies of one disk could get one
lineage. [Names and ancestors on the air](lineages-on-air.md) ended both.
