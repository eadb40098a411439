# What a tape's position remembers

## The problem

A desk must be able to keep an exact book from a follower's notices. Model testers showed [three ways](bugs/restore-withdraws-the-wrong-trades.md) in which a restore broke that.
A position was the id of the last entry. That says neither which entries the desk was given, nor where its lineage began, and a restored history cannot say so either.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Tell the first number that was withdrawn | It is exact with any number of holes. But every interface gains a field, programs that use `withdrawn` stay wrong, and the number is still unknown when the restore has discarded the follower's lineage. |
| Tell that the count is unknown | The desk is left to guess. |
| Have a restore record the lineages that it discards | The disks that knew them may be the ones that were lost. |
| Remember the holes only in memory | A follower that resumes would be wrong. |
| Put the holes and the lineages in the position | Chosen. No interface changes, and the position is still a bare id in the simplest case. |

## The design

`TapeFollower` asks questions and takes answers, and owns no watch. Whenever the terminal's lineage is new to it, it reads the tape's openings and finds the latest of its own lineages among them.
The histories part where the first of the two leaves that lineage. If nothing has been appended since, there is no later opening, and it finds the tape's end by bisection.

A position keeps 32 openings and 32 holes, so that it fits in a URL. Past that it joins the two holes with the fewest entries between them. A restore into joined holes withdraws all that lay between, and gives again what the tape still has.
So the book never keeps an entry that is gone, and each number is accounted for.

A follower also keeps up to 4,096 holes in memory, so only one that resumes is held to the 32. [That came later.](bugs/follower-withdraws-too-much.md)

A seeded test plays 2,000 stories, with appends, expiry, starts of all servers, restores and resumptions between any two questions. It holds each notice to a model of the book.

## What it costs

A follower reads the openings before its first entry, which beyond the cache can take a turn of the tape's channel. A position is no longer always an entry's id.
