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
