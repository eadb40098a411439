# Servers and their addresses in the log

This design is not built, and its argument has not been checked by a model.

## The problem

Each server reads the list of servers from its own settings, once. Moving one, or growing from three to five, stops all of them, which took 7 to 18 s on 0.4.0. Shrinking takes a restore.

etcd already changes its voters under load. The hard part is the seed. It counts majorities of the *servers*, at a time when no log runs that could say who they are.
Once s1, s2 and s3 have given way to three others, their disks and settings still describe a whole feed, which must never start.

## Names and addresses

The disk rule counts only names. Each call names its feed and its addressee, so a wrong address makes a server silent, which costs time alone. A move therefore needs no new proof.

The log gains one checksummed key, the **list**: a revision, and each server's name, site, uplink, host and ports. During a change of names it holds both the old and the new set, which differ by one.
A name is never used again. Lists rank by origin and then revision. Each supervisor keeps the highest that it knows beside its promise, and sends it in its status.
`[[servers]]` becomes a list of addresses to try. It gives names only to the first generation after a permit, and to a log of 0.4.0, under today's rule that all lists agree. That seed writes revision 1.

## A change of names

`kestrel server add` and `remove` go through the supervisor of etcd's leader. Each step can be repeated, and a new leader goes on with it.

1. **Announce.** Commit the list with both sets, on condition of the revision before.
2. **Spread.** Every server of the old set stores it. A silent one must be confirmed off, and those must be a minority.
3. **Change the voters.** The new server joins as a learner and is promoted, or the old one's member is removed. The voters stay a majority of each set.
4. **Settle.** Commit the list with the new set alone, and have its servers store it. Only then may another change begin.
5. **Retire.** A removed server keeps the list, deletes its log and its TLS key, and ends.

`kestrel server move` commits the new address, and makes a bundle with a certificate for it. The old process sees the change, hands over and ends. The new one joins as any empty disk does, once the old is silent.

## What a seed may count on

1. A supervisor takes the highest list that any answer holds, stores it, and asks again. An empty disk has none, and settings never supply one for a log that has begun.
2. Under a list with two sets, today's rule must allow the seed for each.
3. A promise names the list's revision, and is refused by a server that knows a later one.
4. If the best log's list is older than one that some disk has stored, that log is old, since only committed lists are stored. The servers wait for a better disk or a recovery.

Suppose that a seed uses list n, though a write was committed by voters that n does not describe. Those voters came from step 3 of the next change, so step 2 had ended.
Every server of n then held n+1, or was confirmed off. A seed hears a majority of n with logs, so at least two. At most one is an old copy, so the other shows n+1, and rule 1 moves the seed on.
By induction it reaches the last list that took effect, where today's proof applies.

| All crash | The disks hold | The seed |
|---|---|---|
| Before 1 commits | The old list, and perhaps the announcement in a log's tail | Uses the old set. No voter has changed. A copied announcement is carried on. |
| During 2 | Some have both sets | Needs both if it hears of them. If an old disk hides that, the old set is still right. |
| During 3 | All of the old set have both | Needs both. An added server that never voted has lost nothing, which its promise must say, as `founding` does now. |
| During 4 | Both sets, or the new alone | Is right with either, since the voters are within the new set. |
| After 5, with removed servers started again | Lists that lead onwards, or nothing | Follows them, or finds a majority without logs, and waits. |

**The argument has one gap.** A server that was confirmed off in step 2 has a stale disk that is no copy. If it returns beside one old copy while the third server is empty, the two look like a sound feed.
Step 5 closes that for servers that were removed while running, since a server without its key is silent and not empty. For the rest, a change that left out a silent server must count as using up P6's one old disk until that machine is wiped.
The model must decide whether that is enough. If not, such a change must wait until the silent server has been replaced by an empty one, which is possible today.

## What else must follow the list

| Part | Change |
|---|---|
| `ServerSet`, `Voters`, and the calls `Excuse` and `Hear` | They number servers by their place in the settings. They need names on the wire, room for six, and rules for four. |
| `SupervisorLinks`, `PeerClient`, heartbeats, forwarding and status | Each makes its connections and threads once. They need one shared directory that can change. |
| The feed clock, trimming, holders of a key, the order of takeover and `SiteWatch` | Each takes the number of servers or their sites at its start. During a change, each must satisfy both sets. |
| Commands | They ask any address for the list, so old settings work while one address is right. |
| Permits, restores and backups | A backup holds no list, so that it can start a feed elsewhere. A permit holds the running servers' list, or else that of the settings. |
| Certificates | The authority stays. A feed on loopback has none, so it can change only ports. A removed server's certificate cannot be revoked, so calls must check the caller's name. |

## The order of work

1. The shared directory, with names on the wire. No behaviour changes.
2. The list in the log and beside the promise, with the migration from 0.4.0.
3. `move`, which can be released alone.
4. Both spin models with changes of names, and a search that fails without each of the four rules and without step 2.
5. `add` and `remove`, first in the simulated servers with a crash of all at each step.
6. Three servers to five to three on new addresses under load, and then a start of the first three from copies.

## Options set aside

| Option | Why |
|---|---|
| etcd's members as the list | A silent voter is removed from those, and must still count for a seed. |
| Reread `[[servers]]` on SIGHUP | An old settings file would then decide a majority. |
| Restart each server within its process at each change | It saves the directory, but each restart copies the log, and uses up the one failure that three servers can bear. |
| A restore onto the new list, as [two sites](two-sites.md) do | It stops the feed, and publishers lose their runs. |
