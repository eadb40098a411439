# Retired keys and second sites

## The problem

A write was acknowledged once a monitor had heard it, on the assumption that terminals accept whatever a monitor does.
They remember two things that a monitor forgot at each restart: the highest key and the highest lineage. So in 0.1.0 a
key copied to one server, a restore on the offline bundles, or an old site powering on each gave a healthy feed that no
terminal followed. `tests/end_to_end/test_backup_and_keys.py` and `tests/end_to_end/test_lineages.py` fail on that release.

## Where the key's serial lives

| Option | Why it is not enough alone |
|---|---|
| Each server remembers what it has heard | A server with an empty disk, or one that was off, has heard nothing. |
| The log | Another site's key never reaches this log. Nor does a later rotation reach a backup. |
| `root.key` | It is offline. |

So all three are used: the log for the servers of one site, the air between sites, and `root.key` at a restore. A
term's first entry commits its key before anything is sent. The monitor therefore needs no filter by serial: no report
of a later version can air under a retired key. A filter would also have discarded the reports in flight at a rotation,
and caused a handover each time.

## A server that starts with a later key

The simplest rule lets it take over and commit that key. That is safe, but one copied file then retires the other two
servers, nobody vouches, and publishing stops. Waiting for all servers, as a running one does, could leave nobody able
to send: a restarted server no longer has the old key. It waits for a majority. Among any live majority with no retired
key, the one with the lowest key qualifies.

Committing the serial made a new mistake possible. Another feed's key with a high serial would retire the true key for
good, so a key's certificate is now checked when it is read.

## A restore

It could have issued a new key itself. That needs the root's secret on a server, and the other bundles still need a
copy. It refuses a retired key instead, and refuses to run with no evidence of the current serial. That breaks a script
whose `root.key` is offline, which is exactly the case that failed silently. `--key-serial` lets the secret stay offline.

## Giving way

A server stores what it heard, not a flag that says "stopped". It is barred while that is above its own lineage, so no
command is needed to clear it: a restore or a recovery reads the same file and goes above it. A server that returns with
an old disk to its own, since restored, cluster also hears a higher lineage, and is freed by catching up.

## What is left

A site learns only from air that it hears. Writes acknowledged before it hears the other site are lost with its lineage.
