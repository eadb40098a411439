# The smaller of two sites goes on

## The problem

The manual said that the loss of the larger of two sites takes a recovery at the other. But a log opens only once a majority of the servers vote, and the smaller site has no majority.
So the recovery left a permit on one disk, and the feed stayed off until new machines came or somebody cut `[[servers]]` by hand. It also said that any later update was lost, even when none could be.

## The design

`kestrel survive` is a restore from the survivors' best log, whose order names the servers to leave out. Each survivor first stands down: it stops its member, reads its disk, and starts no other.
So nothing commits between the reading and the order. `kestrel reunite` does the same with every server, and leaves out none. The disk rule is unchanged, and merely runs on a list of one or two.

| Where the shorter list could live | Verdict |
|---|---|
| In the data folder | An old copy of that disk would start a log of its own after the reunion, and acknowledge writes. |
| In `server.toml` | The same goes for a snapshot of the machine. A server may also be unable to write its settings. |
| In the processes alone | Chosen. A server that restarts has the whole list and no majority, so it waits for the operator. |

The price is that every restart of a survivor takes the command again, and that a reunion stops the feed for one start. [Servers in the log](servers-in-the-log.md) do not end the second, since they need three.
The spin models have not been run for a list of two.

## What can truly be said

We hoped to say that nothing is lost whenever both sites were up, since two sites then hold each acknowledged write. But the larger site goes on alone after 1 s.
To the survivor, a site that died looks just like one that was cut off, acknowledged writes for a minute and then died. So the command is sure only if the lost servers were no quorum of the voters, before or after their last change.
Otherwise it gives the condition and the version, which publishers can compare with their receipts. To be sure every time, the larger site would have to stop whenever the smaller is lost.

A survivor that has restarted cannot know that its disk is current, and the command then says so. With two survivors, an acknowledged write may be on just one, so a missing log there voids the claim.
