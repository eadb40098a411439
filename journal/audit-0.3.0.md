# The audit of 0.3.0

[The rig](../tests/audit/README.md) records what clients send and get back while servers and terminals fail under load, and holds
the record against each promise. It found one answer that broke P2, among 808,000 on de3286f and 0da966b, and no other broken P1 to P6.
61c635c has the fix for that answer. On it, 23 more runs of the rig broke no promise in 454,000 answers.
[A later commit](#after-the-new-codes) was audited too.

## Runs

Most ran on virtual machines of 8 cores, which they kept full. Before 61c635c, the clock scenarios ran on a shared one of 32. The small
scenarios are at `--scale 0.02 --rate-factor 10 --cache-factor 10`, with a rate factor of 2 for `flood`.

| Commit | Run | Server faults | Answers | Acknowledged batches |
|---|---|---|---|---|
| 61c635c | All 18 scenarios, small | | 344,490 | 36,921 |
| 61c635c | Full size, `--traffic burst --seconds 130 --seed 6`, twice | 34 | 47,452 | 11,003 |
| 61c635c | The same, with seeds 21 and 22 | 29 | 39,087 | 9,220 |
| 61c635c | Full size, `--stormy --seconds 130 --seed 7` | 15 | 23,438 | 5,156 |
| e88e156 | `crowded`, `five` and `tour`, small | | 51,035 | 6,691 |
| e88e156 | Full size, `--traffic burst --seconds 100`, seeds 6, 15 and 17 | 33 | 55,305 | 9,450 |
| 0da966b | All 18 scenarios, small | | 342,276 | 39,719 |
| 0da966b | Full size, `--traffic burst --seconds 130 --seed 6`. **One answer broke P2.** | 17 | 24,197 | 5,400 |
| 0da966b | Full size, `--stormy --seconds 130 --seed 7` | 14 | 21,514 | 4,573 |
| de3286f | All 18 scenarios, small | | 336,232 | 37,819 |
| de3286f | Full size, `--traffic burst --seconds 200 --seed 3` | 24 | 35,980 | 7,721 |
| de3286f | Full size, `--stormy --seconds 200 --seed 4` | 25 | 24,522 | 6,203 |
| de3286f | Full size, `--scenario storm --seconds 500 --seed 5` | 6 | 23,197 | 9,021 |
| de3286f | The bench on `burst`, 10 terminals, `--faults 3` | 20, with terminals' | 435 | 45,825 |
| de3286f | The bench on `storm`, 12 terminals, `--faults 4` | 21, with terminals' | 1,660 | 51,201 |
| de3286f | The simulation, 600 seeds from 700000 | | 339,828 | 464,805 |

The rig's batches are the numbered ones that it models, and the market's come on top. Its Python clients reached 83,000 updates a second,
so only the bench ran the whole peak of 200,000. The bench reported no violation. This audit did not repeat the bench or the simulation on 61c635c.

## Cases for each promise

These are the rig's, summed over its runs. Each check also has to catch a doctored copy of the record.

| Promise | Check | de3286f | 0da966b | 61c635c |
|---|---|---|---|---|
| P1 | Saved | 25,784 | 20,889 | 25,924 |
| P1 | On air in 10 s | 54,137 | 44,278 | 55,125 |
| P2 | Reads | 255,764 | 236,684, **one wrong** | 280,715 |
| P2 | Steps of snapshots | 49,040 | 45,703 | 51,223 |
| P3, P4 | Every answer, with the floor that snapshots raise and the real cycle | 419,931 | 387,987 | 454,467 |
| P4 | The announced cycle | 1,665 | 1,378 | 1,813 |
| P5 | Calls in a gap | 14,087 | 9,851 | 14,543 |
| P5 | First answers after a gap | 588 | 454 | 599 |
| P6 | No rewind | 147,092 | 116,606 | 155,971 |
| Loads | Answers say when one is unfinished | 383,827 | 355,438 | 402,463 |
| Loads | A file is whole or flagged | 83 | 86 | 73 |
| Refusals | `REFUSED` for plain writes, and `TRYAGAIN` for the rest | 142,326 | 119,380 | 150,369 |
| Refusals | They change nothing | 3,678 | 2,998 | 4,705 |
| Admission | A flood is refused, and a batch that is too large rejected | 3 | 3 | 3 |
| The rate | Seconds of air | 2,105 | 1,777 | 2,364 |
| The cache's limit | Readings | 11,753 | 10,217 | 12,983 |

## The wrong answer

A read gave a key as listed, with no values, 476 versions after its deletion. Scans on the same terminal rightly left it out.
Runs of its neighbours had been listed and deleted around it, which splits and merges pages.

An untracked read brings its keys forward through the ring, and decodes only the changes in the page where each key now belongs.
That filter goes by the ids' low bits, so it passes some ids of other pages, while whole pieces are skipped by its exact bounds. So it could see a key's
listing in a page on its way, and miss the removal. The key was then read from an emptied slot, which another record might have taken.
It needs more than 128 pages. A unit test of `roll_forward` gives the same wrong result, and passes once listings in other pages are passed over.

61c635c passes them over. The run that failed kept P2 there, both times. That alone proves little: the wrong answer came once, and e88e156,
which lacks the fix, kept P2 too. The unit test is the evidence for the fix.

## Also found

| What | State |
|---|---|
| Seeds 700205, 700361 and 700372 never finish a declared read after the faults end. The starved terminals have caches of 150 to 235 KB. | Open at 0da966b |
| After every server restarts, the announced cycle falls to 5 s and grows again, for about 45 s at full size. Snapshots may then last only 10 s. | Open. It costs time only. |
| On busy servers a silent publisher was named up to 0.7 s late. Servers echoed each other's signs of life. | Mended in 9e85516 |
| After 7e93008, seeds 99, 177, 1032 and 1106 passed the cache's limit, 1031 announced 18.8 s for a cycle of 11.4, and 1038 starved. | All pass at a154bb5. |

## Doubts

- On 6ce5d7a, `sites` and `access` failed "P1 on air" by up to 2.5 s, in the same few seconds, on six shared cores at a load average of about 110.
  The rig's own link was losing packets and, in `sites`, ran 13 s late. Both kept it on aa5d044 and on the commits above.
- `lone` failed "Silent publishers" on de3286f in two versions, each the first after a restart. The manual allows that, so the check now leaves out
  the two seconds after a lineage begins. The same record then passes. It failed once more on 0da966b, under the old check, and that record was not judged again. That change, and dropping the check that 80% of the load was sent
  when the traffic is `burst`, were both made after a failure, and nobody else has reviewed them.
  `lone` kept it on 61c635c, under the new check. That check excuses the start of every lineage, and not only a lone server's.
- Some checks missed their forgery in a run, and so proved nothing there: silent publishers in `five` on de3286f, e88e156 and 61c635c
  and in `interfaces` on 61c635c, and both scans in `slow-majority` on 0da966b.
- P4's real cycle comes from the bench's meter, so the two checks are not independent. A page that is starved of air lengthens the cycle, and with it the age allowed.
- Power loss, added fields and markets other than `market` were not audited on real processes.

## Tests and checkers that changed

These are judged by reading, but where a mutation is named. A later review found more, which [the weakened checks](weakened-checks.md) list.

### Weaker

| Change | How |
|---|---|
| 7e93008, the bench's P5 | Any one packet of a run of rows, even a sum, counts as revalidation. That undoes 6750827's rule, and is 0.2.0's level. The simulation still judges each item. |
| 1ee8a4d, groups that air by record | Their turn grows for as long as their pages stay off the air. So on `sealed` P4 tends to its bound of 160 s, and the beacon goes unjudged. |
| 1ee8a4d, the simulation's check of beacons | It is new, but allows one page's share beyond the promised quarter. |
| e7a0fbf, `ReloadEvidence::restores` | It excused only unpinned answers, which never need it. Deleted in 3c2b64d. |
| 56164df, the simulation's silence | A cache that is smaller than what is arriving is taken at its word that a block came. It is narrow, and has a real cause. |
| 7e93008, `AnswersAReadThatWouldBeTooLargeToWatch` | The refusal may take a cycle. It had a second. |
| `KeepsItsCacheThroughFramesAndModelsOfALaterRelease` | The updates now stop first, so the unknown frames meet an idle feed. |

### Narrower, for a deliberate change

| Change | Why |
|---|---|
| `SlicedPages.AreSavedAndRevalidated` | Page logs are gone, so it no longer saves pending changes. It still needs over 50 pages revalidated. |
| `RepairPlan.NeverStops...` | One bound is dropped for 3 of 36 loads, where repair now keeps a reserve. Its share is still bounded. |
| `RepairsAOneSecondGapWithoutReloading` | Prices may resume first. The deadlines and the count of pages stand. |
| history_test.cpp | Zones and replays are gone. The new cases cover single airings, repeats and a successor. |
| `Grid.EveryReadIsAnswered...` | It compares one figure where it compared all, and now demands "less" where "different" did. |
| eb9a3fe | A group that was added after a lost version had nothing to lose. |
| 1b49d7e's saved evidence, and 6750827's repaired reports | Both count only what the tap saw. |
| draft_test.cpp, portfolio_test.cpp | `Equities` is now a title and `Lent` a sign of another meaning. Other words take their places. |

### As strict or stricter

| Change | Note |
|---|---|
| 6750827, 5576492 | P4 goes by the real cycle in each answer's life, and a snapshot's answer raises the floor. |
| 1b49d7e, 253a12c, ee8fd26 | The excuse for a full cache is narrower, age is true time, and a split page stays timed. |
| 6eeb135 | Only a test's precondition changed. |
| The `Snapshots` fixture, `OneThatNamesATime...` | The routes are still asserted, and the answer is due as soon as the gap closes. |
| `LosesNoTurnWhenTheSameServerTakesOverAgain` | It fails when a takeover ignores the bookmark. |
| rewind_test.cpp | The coverage cases moved to old_values_test.cpp, and two cases are new. |
| The resend tests | Every plain write is now held to the rule, and the ioredis test also shows that the write committed. |
| test_key_ledger.py, accounting_test.cpp | The moved ledger tests assert the same. Two holdings cases moved to ambiguity_test.cpp. |
| gap_test.cpp and the forged floods in 7e93008 | The same faults. A test fails when unvouched packets are left unbounded. |

## After the new codes

The rig ran again on b53d90e, after the second port, the rows of large reports and the new code over the pages. It had c34af2f, which puts terminals on a multicast
group. That commit is reverted until its own end-to-end test has been seen to pass. The machine had 32 cores, at a load of up to 130. No run broke P1 to P6.

| Run | Answers | Outcome |
|---|---|---|
| Full size, with random faults | 35,230 | All kept |
| Full size, in bursts that reached 94,000 updates a second | 26,170 | All kept |
| Full size, in a storm, two runs | 60,190 | All kept |
| 18 small scenarios | 345,617 | **`access` broke "Silent publishers" in 4 of 474 cases.** |
| Scale 0.05 with five servers, after the fix of P5 below, without the multicast terminals | 32,114 | All kept |
| Full size, after that fix | | Stopped after 330 s, before its verdict |

In `access`, four versions named no silent publisher 2.8 to 3.2 s after its last write. They followed restarts of all the servers, and the publisher was named about 2 s
after the last earlier version, as the manual allows. So the check lacks that excuse, and has not been mended.

A second reader found these changes to checks weaker than what they replaced, and they are still to be made as strict: db86dad (a cache's least memory is up to 76 KB
looser), 70814ef (`HeavyLoss` takes a median of three), 8f11054 (a test's burst went from 180 to 100), ec969bc (P4 in tiny caches) and 878a4a1 (a takeover test became a unit test).

**The simulation found a breach of P5 that the rig did not,** in seeds 52067 and 53945. A broadcaster died between a report's block and its rows, and its successor's
first block began with a part that was still awaited. The terminal then served its old version until the next block, though it knew of later ones. 5b36d3e has the fix.
