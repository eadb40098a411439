# Fixes that are held back until CI passes

The commits after b167de86 that lead here have not passed the whole CI. Commit 472a7048 has further fixes of the terminal, and c112ccc4 some edits of the manual. Neither is merged here.

## Tests that fail

| Test | What is known |
|---|---|
| `Crowd.AgreesWithFullTerminalsOnTheRowsOfLargeReports/0` | The model has 47 gaps and the terminals 22, under both compilers. It fails with the change of `settle` undone too. The likely cause is 0dad9907, where rows became news and blocks changed, and `counting_listener.cpp` did not follow. |
| `test_growing_from_three_servers_to_five` | The feed was not healthy after 120 s, in the one run, on a loaded machine. It is untraced. Commits f55ea7da and 7cedf978 changed the voters and the certificates. |
| `KnownFault.AReplayThatBeginsPastAwaitedRowsShowsThatTheyWereMissed` | It now expects 2 for 1 once the second report has come whole, and passes. That change needs a second reader. |
| `test_a_group_that_only_monitors_hear...[no ARP reply]`, and the audit's tour | Each failed once under load, and is untraced. |

## To settle first

- Commit 2ebe05da renews secrets only for short lists of seats (`may_renew`). That trades a leak of 7 to 14 days for a quicker start, and should be undone.
- Commit f55ea7da makes five servers with two empty disks wait for an operator, and changed fault tests to suit. The test of two old disks no longer checks receipts. Commit e4382120 matches a refusal more loosely, and
  `test_a_removed_server_is_told_apart...` waits for a file that is always there.
- [Three loose checks of the cluster](changed-tests-0.6.0.md) stand.

## Finds of model testers that have no fix, test or row

- `server move` to the same address revokes nothing, and the bundle of a repeated `server add` outlives `remove`. Both still take a backup.
- A second rebuild with an offline root key admits the first rebuild's bundles. A rebuild of a feed that 0.5.0 created revokes none.
- Since 7cedf978, a server that is restored from an offline bundle with a revoked certificate never joins, and says "two histories". `kestrel certify` cures it.
- Since f55ea7da, five servers with one long off wait after a restart of all with one empty disk. The advice leaves out `replace --confirm-off`, which works.
- With seven channels in a cache of 1.2 MB, scans and snapshots stalled watches for up to 21 s.
- By reading, `reunite` trusts a stale permit that was never spent, and terminals of 0.5.0 still go stale after a grant.

## Fresh seeds

Of the seeds 40001 to 46000 on b167de86, ten failed.

| Seeds | Cause |
|---|---|
| 40882, 41782, 43751 | [A sender's tag was used again](bugs/seals-of-a-sender-with-a-used-tag.md). Fixed. |
| 42588 | [Whole reports behind a missed one](bugs/whole-reports-behind-a-missed-one.md). Fixed. |
| 44061 | A link 27 s late met servers' clocks that were all 32 s fast, which is a proved limit. The story should not combine them. |
| 44343 | A cache 3 KB above the checker's least shed 6 KB of sums of seals, which that least leaves out. |
| 40203, 40303, 45294 | The cache passes its limit by 5 to 22 KB more than is allowed. Open. |
| 44624 | A retried snapshot never ends. It passes with 472a7048, for no traced reason. |

## The manual

Its contradictions and failing commands are not mended. These steps made a new authority in one try: stop every server, run `kestrel create fresh --schema schema.json --tls`,
replace each `tls` by `kestrel certify HOST --authority fresh --out BUNDLE/tls`, and give publishers the new `authority.pem`.
