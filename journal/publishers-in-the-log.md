# Publishers live in the log

**The problem.** Up to 0.4.0 each server's settings listed the publishers, and the broadcaster committed what a majority of
the files agreed on ([revocation](revocation.md)). Deadlines, scopes and `forgotten_publishers` were never voted on, so they
changed with the broadcaster: one server that had missed an edit took over, and a dead publisher's frozen price lost its
warning while the status said healthy. Every repair of the vote had added a memory: put-backs, strangers, servers held to a
restore, signs of life and rights in heartbeats, and discounts for refused writes and repeats. Four known issues remained.

| Who says what a publisher is | |
|---|---|
| Vote on the remaining settings too | Mends this fault. A restore still cannot tell an old file from a new one, which caused both outages. |
| The files, with a digest in heartbeats | Only reports the difference. Kept for the air's settings, through the status reports. |
| **A table in the log, changed by a command** | Chosen. Nothing votes, and a credential that a server has never heard of is simply wrong. |

The old objection was that people would edit the file and believe it done. So `create` leaves the publishers out of
`server.toml`, and a section that differs from the log makes the feed unhealthy with a sentence that names the command.
The files still give the first publishers of an upgraded feed, once a majority is in touch and none of those differs.
A publisher that had no deadline then becomes occasional, so that an upgrade turns no total partial.

A change is a whole table with the next revision, like a schema. Two commands at once cannot undo each other, and the loser
tries again. A revoked credential never returns, which removes every question of which revocation a put-back meant.

## Silence

Each entry lists the publishers whose batches it commits for the first time, and every server adds up the time between
entries. Refusals and repeats need no rule, since they commit nothing. `PING ALIVE` is a batch that nobody waits for, at most
one in 25 ms for each publisher and server. Making its reply wait would have turned a failover into errors for programs that ping.

| How time counts | |
|---|---|
| At most 100 ms for each version | A takeover names nobody. But after an outage of an hour, prices of an hour ago look fresh for a whole deadline, and slow disks stretch every deadline. Not built. |
| A takeover's time is pardoned for 1 s | Built and removed. A publisher was then named up to 1 s late, and the audit allows 0.25 s. |
| **All of it** | Chosen. A name in a failover is true of the values, and goes with the next write. The default of 30 s is far above a failover. |

A new publisher's deadline starts when it is added, since a source that never connects leaves the initial prices frozen.
One that has only run loads is exempt from the default. A load does not exempt one that has ever written prices, or the
nightly file would hide the death of the stream that shares its credential.

A write after `KESTREL.SESSION CLOSED` does not reopen the session, or each late correction would raise an alarm. A reopening
must be within 31 days and state its offset, since a mistyped time would hide a death.

## Restores

A restore takes the publishers from the feed's present state if it can read a later one, and every revocation that either
knows. It names again a publisher that was forgotten after the backup, since its values are back. When only the backup is left,
no program can know of a later change, so `--publishers` stays, and `NAME=FILE` gives the credential that a publisher has now.

## An independent try

A model tester spent 30 minutes on real processes, with the programs of 0.4.0 for upgrades and old backups.

These held:

- In 18 revocations, narrowings and renames under six writers, an open `MULTI`, paused standbys and killed broadcasters,
  none of 1,062 acknowledged pipelines was sent after the command had returned. A server on an old disk took none of about 1,200 writes.
- Nine failovers raised no alarm in 4,134 reads, with a deadline of 2 s. After three steps of all the clocks, the name came on time.
- Of 24 odd times of reopening, none hid a death. A closed session outlasted a restart. Large loads and a purge kept a loader exempt.
- An upgrade refused writes while the lists differed, and an absent server brought no credential back.
- With 3,000 publishers, all silent, the idle broadcaster used half a core, a write took 25 to 30 ms and a takeover under 0.4 s.

| What broke | What was done |
|---|---|
| After `set --key-prefixes`, a dead publisher's old prices gave a complete total. | The state keeps the rights under which each has shown life, and names it for those too. Naming it for all former rights would punish the usual `create` and `set`. Naming it at once, as for a removal, would turn totals partial while another publisher keeps them fresh. |
| A backup of 0.4.0 gave back rights that the disk knew to be withdrawn. | It gives what the backup, the disk and the settings all allow. |
| A restore brought back a forgotten publisher's values unnamed, from a backup of 0.4.0 or after its name was taken. | It is named again, as `NAME.former1` if need be. |
| Rotations at once left a revoked credential in the file, and lost the good one, in 10 of 62 rounds. | Commands take turns at the folder: 0 of 62. |
| 5 of 12 commands failed in a failover, and one of them had committed. | A command follows the takeover: none of 408 failed in 30 failovers. |
| `add` overwrote a renamed publisher's file, and took credentials that no client can send. | Both are refused. |
| A server with another list of `destinations` left the feed healthy. | Their number is compared. Addresses may differ by site, so a wrong one goes unnoticed. |
| An empty time of reopening closed the connection. | It gets the usual error. |

One limit stays. A restore without a quorum reads only its own disk, so there the operator's `--publishers` decides.

## Silence across histories

A second try found three more ways to a complete total of frozen prices. A restore took the later table but the backup's
silence, so a backup from a closed session, or from before a publisher's first write, hid its death. A rebuild kept only the
table's rows. And frequent loads hid the death of a stream that shared their publisher.

| What a restore believes | |
|---|---|
| The later state's sessions and silence | There may be no later state. And a publisher that lived until the restore, or has closed since, says nothing of the older prices that come back. Not built. |
| Open every session, and start the deadlines again | Prices of last week look fresh for a whole deadline, which may be a day. Not built. |
| **Nothing: each is silent until it shows life** | Chosen, for restores, recoveries and rebuilds alike. Only an occasional publisher is exempt. |

The cost is that totals are partial after a restore at night, until each publisher writes or closes its session again, and
each loader has loaded. That is true of the values.

Two facts only ever widen a warning, so they are joined from every state that can be read: the rights that a publisher has
used, and whether it streams. `publisher list --toml` carries them into a rebuild, with the revoked credentials and the ids.
Without its id, a publisher that had been added or renamed looked like another to an older backup, and the restore invented
`fx.former1`. Matching by name would confuse it with a successor, and matching by credential fails after a rotation.
The command reads a backup, since only the engine's thread may touch the silence, and a rebuild is rare.
A rebuild may rename fields, so a publisher with a field that the schema lacks is named for all fields.

A load is no longer a sign of life of a publisher that has ever streamed. So a loader with a deadline that once writes by hand
must send `PING ALIVE` with each load from then on. That errs towards a warning, and no rule can tell such a write from a
stream that died at once. No program knows of a stream that never connected, or that only a lost history saw: there loads still count.
