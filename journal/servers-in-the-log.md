# Servers and their addresses in the log

## The problem

Each server read the list of servers from its own settings, once. Moving one, or growing from three to five, stopped all of them, which took 7 to 18 s on 0.4.0. Shrinking took a restore.

etcd already changes its voters under load. The hard part is the seed. It counts majorities of the *servers*, at a time when no log runs that could say who they are.
Once s1, s2 and s3 have given way to three others, their disks and settings still describe a whole feed, which must never start.

## The design

The log gains one checksummed key, the **list**: a revision, and each server's name, site, host and ports. Revision 0 is what the settings say, and has no key.
So the stored data of every release needs no migration, and a feed that never uses the commands behaves as before.

`kestrel server` makes a change in one commit, on condition of the revision before:

1. It waits until a majority of the larger list stay, vote, have stored the present list, and hold a checkpoint that the log continues from.
2. A server that is to lose its address hands over the broadcast and answers its publishers. It still votes.
3. The list commits. Only then is a new server's bundle written, since servers take each other's word that a list is committed.
4. The displaced server stores the list and ends, and that file keeps it from starting again. The leader removes its member.

If the command is interrupted after step 2, that server starts again by itself after 20 s. After step 3 the servers finish alone, and the same command writes the bundle again.

A supervisor reads the list from its log only once that has opened, because a lone seeder's last entries may yet be given up. Without such a log it takes the latest that any other supervisor has.
Each question carries the list too. So a server with an empty disk is found by the others, even when every address in its settings is out of date.

## What the model found

`voters.pml` lets each seed, join and opening go by any list that its servers do not know to be out of date. We first believed that today's rule, applied to one list, would do.
Reasoning added the third row below, and the model the last four. Each search fails without its clause.

| Clause | Without it |
|---|---|
| A change waits until a majority have stored the last one | A generation's number is used twice. |
| A seed counts only servers with its own list | A quorum is left running. |
| A seed waits for a voter that its list lacks, if that and any one other were a quorum | With one old disk, a write is lost. |
| A server stores the list before it promises or joins | The added server seeds alone, and the other three seed beside it. |
| A server that the best log has removed does not seed | It is left running beside the next generation. |
| Four servers do without one log, not two | They may have been three, of whom those two began a generation. |
| Only five servers do without a silent voter | Of four that were three, the silent one and an old disk hide a generation. |

| Servers at first | Changes | Steps | States, with no error |
|---|---|---|---|
| 3 | 1 | 3 | 344,000 |
| 3 | 2 | 2 | 283,000 |
| 4 | 1 | 2 | 84,000 |
| 4 | 1 removal | 3 | 868,000 |
| 5 | 2 removals | 2 | 548,000 |

Three servers with four steps, or with two changes and three steps, had found no error when they were stopped after 400 s. No search has three changes.
Moves are not modelled, since the rule counts only names and a moved server is an empty disk. `supervisors.pml` is unchanged: a supervisor that takes a new list begins a new stop, which that model already has.

## What it gains

`site_gaps.py` ran five servers as 2+2+1, with round trips of 8, 20 and 25 ms, and `market` at scale 0.05. They shared three cores with compilers. Each cell is one run.

| Longest gap in acknowledgements, s | The broadcaster | etcd's leader | Another server |
|---|---|---|---|
| A move | 0.28 | 0.26 | 0.15 |
| A removal and an addition | 0.33 | 0.35 | 0.15 |
| A plain restart, for comparison | 0.23 | 0.12 | 0.17 |

The aim was 0.15 s. A handover takes three commits in a row, each of one or two round trips.

`test_three_servers_become_five_and_then_three_others_under_load` goes from three servers to five to three, on new addresses, in one lineage. It then starts the first three, one from an old copy, and they do not seed.

## What remains

- A lone server cannot grow or move by command. Its only member would be no majority of two.
- A removed server's certificate stays valid. The others refuse its heartbeats, but nothing else checks a caller's name.
- Only `kestrel server` asks the servers for the list. Other commands read it from the data folder beside their settings.
- A server that was moved with `--confirm-off` has a disk that knows nothing of it. If it is started, it ends once it hears another server. Until then it is an old copy.

## Options set aside

| Option | Why |
|---|---|
| A list with both the old and the new set, in five steps | It was the first design. Every server would have had to answer or be confirmed off, and every part to satisfy two sets. One name at a time needs neither. |
| The list in the log from the first seed | It needs a migration, and would end the edits of `[[servers]]` that 0.4.0's manual describes. |
| etcd's members as the list | A silent voter is removed from those, and must still count for a seed. |
| Reread `[[servers]]` on SIGHUP | An old settings file would then decide a majority. |
| Restart each server within its process at each change | Each restart copies the log, and uses up the one failure that three servers can bear. |
| A restore onto the new list, as [two sites](two-sites.md) do | It stops the feed, and publishers lose their runs. |

## An independent try

A model tester ran 77 random rounds of one or two changes at once, on feeds with TLS and a namespace for each server. In most, it killed the command, the broadcaster, etcd's leader, the server concerned or all of them, or paused the leader.
Old machines returned, and restarts of all and restores followed. A terminal was checked against 6861 receipts: none was lost or doubled, but for what a restore discards.
Scripted runs added eight interrupted `survive` and `reunite` commands, twelve spells of rain, a witness, the loss of every disk, a change of all addresses and a rebuild.

| What broke | What was done |
|---|---|
| One crash just as four servers became three stopped the feed until `kestrel recover`, in three tries of three. The removed server had ended while it was still a voter. | Its member now votes until the leader has removed it, for 15 s at most. A crash of all servers in that quarter of a second still asks for a recovery, as one round did. |
| A restart of all forgot [which relays answer](failing-destinations.md). | Each server keeps that on disk. |
| A path to the only relay that passed just small packets gave 22 changes of sender and 999 acknowledgements in 90 s, and the terminal got none until it was mended. | [Mended](failing-destinations.md#a-path-that-passes-only-small-packets). |
| When a witness behind a dead relay stops answering, publishing resumes. | Nothing. The feed is unhealthy and names the witness. |
| After the loss of every disk, a restore brought back a removed server, which no settings knew to be removed. | The manual says to repeat the removal. |
