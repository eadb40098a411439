# A rebuild freezes the feed that it leaves

## The problem

A rebuild has two steps, and the old feed runs between them. A model tester showed that whatever it took in that time was lost: a write, a revocation
or a new key. The same tester went back from a rebuild, and the old servers told the restore that nothing had happened since.

## Between the steps

These were reasoned, and only the chosen one was built. None was timed.

| Option | Why not |
|---|---|
| Note the rebuild in the log, and have each command warn | The change is still lost, and a publisher sees no warning. |
| Have each change rewrite the new bundles | They may be on other machines by then. |
| Have the new servers read the old disks | The manual replaces each bundle whole, and the machines may be others. |
| Refuse only the operator's changes | Acknowledged writes would still be lost. |
| **Commit a freeze, and then take the state** | Chosen. It is one control, and one place in the broadcaster that obeys it. |

The freeze waits for a version with no heavy proposal under way, as a change of publishers does. A step 1 that fails thaws the feed again. One that is
killed leaves it frozen, and the status and every refusal name the command that thaws it.

A later signing key would retire the new bundles' key, so a frozen feed commits none. A server that is started with one stays silent. That also
keeps the old servers off the air while an operator goes back, until the restore has been told of the present seats.

A revocation is refused too, which costs one more command in an emergency. Letting it through would have it undone in silence at step 2.

We also thought of keeping a frozen feed silent once it has begun a later lineage. But a power cut after a step 1 that was killed would then leave
no bundles, no broadcaster to thaw the feed and no way to take a backup. So the manual still says to do step 1 again after a start of all servers.

## Going back

| Option | Why not |
|---|---|
| Distrust the running feed only if it is frozen | A rebuild from a file, and a move by a restore, tell the old servers nothing. |
| Distrust it only if the key has changed | A move needs no new key. This does serve for logins, since a feed without them is on loopback, and for used seat numbers. |
| **Always check the list, and always ask about encryption** | Chosen. The manual's command already gave the answer. |

## What remains

- A rebuild from a file asks nothing of the old servers, so it cannot freeze them. The manual says to stop them first.
- [Copies of the bundles](bugs/abandoned-rebuild-took-the-feed-over.md) of an abandoned rebuild still start, and take the feed over. The command says to delete them, and to change the signing key, which retires them.
