# Old values that outgrow their share

This follows [old-versions.md](old-versions.md) and [flat-disks.md](flat-disks.md). Unless they name the bench, figures are from the grid at full size with
`--seconds 30 --reads 300 --terminals 3 --snapshots 60`, on a quiet machine of 8 cores. Each is one run, so one abort is 1.7%. The recoder and the codecs
became quicker during this work, so compare only figures within one table.

## The problem

At 8dc11a0, on `registry` at 30,000 updates a second, some reads that follow keys never ended and every paused snapshot aborted. About half aborted on `wide`
at that rate, and on `market` and `wide` in a burst. We had blamed `history_share` for all of it. There were three causes.

- **The tries of a snapshot did not add up.** They are meant to keep their records in a trail, so that a read ends with no old values at all. But once the
  trails passed 3 MB they were all dropped together, and so with five such reads open none ever finished. Scans and steps after the fourth had no trail.
- **Old values stayed off long after a burst.** They stopped and started by a rate that is averaged over 12 s, which takes about half a minute to forget a tenfold burst.
- **A market that fits was held to the same share** as one whose first reads wait for pages.

## Reads that follow keys

Trails are now ranked. Those of snapshots that have aborted come first, oldest first, and may take a third of the cache, so one snapshot after another finishes.
On `registry` at 30,000 a second there is then a real choice:

| Old values | First reads: median, p99 | Following keys, p99 | Paused snapshots that abort |
|---|---|---|---|
| Off, at 8dc11a0 | 9.4, 10.0 s | Never | 100% |
| **Off, with ranked trails (the default)** | 9.6, 10.4 s | 44 s | 100% |
| On, in the 12% of the air that they need | 11.4, 14.1 s | 29 s | None |

First reads come before snapshots, so beyond the cache the default stays at 0.1, and an operator can raise it. The target of twice a declared read is missed
in the default row. Links move while the second step waits, so a try also needs a few records that no trail has yet, and it fails if one of them changes before it airs.

## Bursts

We built both designs. The loser is 2028794. It queues all the old values of a burst, and airs them in a fifth of the link over the next half minute.
`with_snapshot` then does better to try again than to wait, so it also aborts such a snapshot early.

| With the recoder of 3d56c97 | `market`: first reads p99, aborts | `wide`: the same |
|---|---|---|
| Stop at a share of 0.1 | 2.7 s, 20% | 2.7 s, 47% |
| Queue all, at 0.2 | 3.6 s, 3% | 28 s, 3%; and 3.8 s, 2% with another seed |
| Queue all, at 0.15 and less inside the burst | 2.4 s, 32% | 2.0 s, 50% |

A burst has 30 MB of old values, and a snapshot lives for about 40 s. Any share that airs them in time takes it from pages just when terminals lack them. The 28 s were a
whole turn on every terminal, and we did not find the cause. It went when old values took less air in the burst's first seconds.

What ships (8f11054) queues up to 10 s of its share, and then gives up the other section, the first group and the keys, in that order. They start again by a rate
that is averaged over 2 s. The share is 0.2 only where the market fits and 0.2 carries them all.

| With the encoder of 3efef20 | First reads, p99 | Aborts |
|---|---|---|
| `market` in a burst | 0.055 s | 20% |
| `wide` in a burst | 1.1 s | 25% |
| `market` at 30,000 a second | 0.029 s | None |
| `wide` at 30,000 a second, with a share of 0.2 | 0.031 s | None, against 3% at 0.1 |

The grid asks for all its snapshots within 30 s around the burst, so those that abort are about those that span it.

On `sealed` a turn takes 150 s and no answer may be older than 160 s. A second step that opens after a pause cannot finish in time whatever airs, and only
the next try of `with_snapshot` can.

## At the usual rate

The bench ran real processes at e1b3f4b: 12 terminals for 150 s on 8 quiet cores, one run each, with no violation. So a p99 is about the worst read. Every second first read
was also a snapshot of two steps, which on the first two rows paused for up to half a cycle. The grid had 200 paused snapshots.

| | Declared read, p99 | Following keys, p99 | Two steps: median, p99 | Aborts: bench, grid |
|---|---|---|---|---|
| `registry` | 11.6 s | 22.3 s | 17, 24 s | 0 of 80, 0 of 200 |
| `wide` in 60 MB | 2.4 s | 4.0 s | 16 ms, 3.4 s | 0 of 82, 0 of 200 |
| `wide` | 32 ms | 19 ms | 11, 36 ms | 0 of 82 |

Two steps on `wide` miss their target of 30 ms, and took 39 ms in an earlier run. None of these workloads has a standing portfolio that follows keys, so only a unit test
shows that one is answered at once.

## Old keys

In the simulation's markets with series that are listed and expire, snapshots in small caches aborted for want of old keys. A removal names only its slot, so any
removal anywhere made every absent key and every scan wait for them. Now only a removal or a change of range in the key's own page does. Old keys are also coded against
each other: a series of 26-byte keys takes under 5 bytes a key, where it took 30.

## Considered and not built

| Idea | By arithmetic | Why not |
|---|---|---|
| Only what a terminal cannot undo from its reports | 36% less on `wide`, 12% on `market`, none on `registry` | It helps where air is already free, and ties a snapshot to the ring for its whole life |
| Only for pages that air within half a cycle and a first read's wait | 42% less on `wide`, 10% on `registry` | The same, and longer pauses would abort. The sender would plan terminals' memory again. |
| Dropping old values once the open step has used them | About 1 s of the p99 on `registry` | A third step would abort |
