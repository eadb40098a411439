# The checks before release 0.7.0

## The outside check

A model tester that wrote none of the code recorded clients through kills, reboots, pauses, cuts, and old and empty disks. Its 32 runs combined channels, seats, relays, witnesses, searches, trades, files and the archive.
They had 696 faults, 679,399 acknowledged batches and 317,637 answers. **None lost an acknowledged write, mixed or rewound a version, or leaked.** Five were bursts of 335,000 to 534,000 updates a second, with 67 takeovers.
Three more runs with relays were discarded, since the tester had overloaded its cores, and their seeds passed when run again. It also mended false alarms of its own checker, which then caught two planted forgeries.

Its last runs were on bc8ea518. Only the timing of closed pages changed after that. It did not try power loss, wrong clocks, distant sites, `survive`, `reunite` or `recover`.

| Find | Outcome |
|---|---|
| A load undid the prices of a stream that had been handed to an heir. | [Mended](live-values.md#heirs), unless the old publisher is forgotten first |
| Choices about one holdings file gave another a wrong total. | [Mended](choices-by-portfolio.md#choices-that-decided-nothing), but for three kinds of mistaken answer |
| A search never ended after one of its pages had closed. | Mended |
| A lone relay vouched for the start of heavy loss, in 8 of 59 trials, and in none of 48 with a witness. | A known issue |
| One run with a witness had 15 late reads in 45% loss, and eight snapshots aborted on a lossless terminal. | Not traced |

A second model tester went from a fresh clone to a valued portfolio by the README alone, and ran the main job from the unpacked packages and from pip with a git URL. The first `make` took 2,077 processor seconds on crowded cores.
In about 14 minutes, some 50 forged, older, partial or foreign releases installed nothing, and 54 kills lost no portfolio. It did get the daemon to run another user's script from a folder of releases that others could write, in five ways, which are closed.
Three of its 13 broken releases lost saved portfolios by deleting or replacing their folder. With truthful answers, about 18,000 generated holdings files gave no wrong total.

## Planted bugs, races and upgrades

| Check | Result |
|---|---|
| All planted bugs, on 22a01a47 | All 691 were caught. One test then hung as it ended its paused programs, and the rig now wakes them. Those that were added later were each seen to be caught. |
| `make races` | All 57 unit programs passed. Of 81 end-to-end tests, one met **a real race**, and one took the sanitizer's symbolizer for etcd. After the two mends, the other 80 passed in one run, and that one in a run of its file. |
| `make upgrades` | It passed from each of the six releases, with and without TLS. They were run singly, on commits from 6b743a07 to 9363ba67. |

The race was between a checkpoint's last look at the store and the next version's change of it. The engine knew that the checkpoint had ended only from a weak pointer that had expired, which orders nothing in C++.
The engine now holds the pointer, and lets go last. No damaged checkpoint was seen.

## The outside cases

The outside cases are scripts that model testers wrote against earlier releases. Each shows one fault on the real programs, and they are kept outside this repository.
Seven lists hold 166 of them. The lists `first` and `network` fail on 0.6.0, and the other five must go on holding.

All were run on 22a01a47, several at once on three cores of a busy machine. Where this release has changed a step of a case's set-up, a copy was run with that step changed.
No check, limit or timing was changed. The upgrades began from 0.4.0, built without optimization. **No case showed a loss, a leak or a wrong answer of the programs.**
One [slow split](#the-split-that-can-take-too-long) is open, and two cases give a wrong total if their feed's multiplier is [declared falsely](#the-two-that-cannot-be-set-up).

| List | Cases | Held unchanged | Of those, only in a second run | Held with a changed step | Cannot be set up as written |
|---|---|---|---|---|---|
| `first` | 5 | 2 | | 3 with the draft's answers | |
| `network` | 8 | 0 | | 8 with the draft's answers | |
| `answers` | 16 | 16 | 1 | | |
| `authority` | 32 | 25 | 2 | 1 with no witness, 1 with that and the serial, 2 with the serial and a reboot, 1 with deadlines, 1 with streams, 1 with a multiplier | |
| `stops` | 49 | 41 | 1 | 8 with no witness | |
| `totals` | 23 | 4 | | 17 with the draft's answers | 2 |
| `writes` | 33 | 23 | 3 | 10 with no witness | |
| All | 166 | 111 | 7 | 53 | 2 |

### The changed steps

| Step | Change |
|---|---|
| The draft's answers | `draft` gets `--multiplier 1 --currency as-given --no-price 0`, or the file's own columns where it has them. |
| No witness | `create` gets `--no-witness` off loopback. |
| The serial | After `rotate-key`, the case waits for a serial above 1, where it waited for 2. |
| A reboot | A power cut also deletes the server's [memory](memory.md). |
| Deadlines | The restore of a backup of 0.4.0 gets `--deadlines`. Without it the restore is refused and names that option, which one case reports as a publisher locked out. |
| Streams | The first roll after an upgrade gets `--overrule streams`. The changelog did not name this cause of the refusal, and now does. |
| A multiplier | The schema gets `"default_multiplier": 1`. Without it every total is unconfirmed, which the case of a rehearsal takes for a silent publisher. |

Ten cases that held unchanged could have done so for the wrong reason, since a new refusal or an unconfirmed total came before their check. Each was also run with the step that gets past it, and held.
Five took a multiplier, one deadlines, one both, two streams, and one the draft's answers.

### The two that cannot be set up

`61-price-column-silences-the-question` and `82-bond-after-a-bond-fund` value a bond in a feed that has no multipliers, and `draft` no longer makes such a feed.
With `--multiplier 1` both report their bug: a bond worth 9,850 gives a complete total of 985,000. That declaration is false for their feeds, and the changelog warns against it. Nothing catches it when the holdings file has no value to compare.
With a schema that 0.6.0 drafted, as an upgraded feed has, both hold, since every total is unconfirmed. For that, the second one's set-up had to accept that its first sheet stays unconfirmed too.

### The seven that failed once

Each failed while compilers or a simulation shared its cores, and held in the one further run that it was given on quieter ones.

| Case | First run | Second run |
|---|---|---|
| `cut_offs_in_a_row_are_late` | Its bug: the slowest cut-off took 36.8 s, where 33 are allowed. | 23.8 s, and 23.7 s on 0.6.0 beside it |
| `power_cut_after_first_start` | Its bug: the feed was not healthy within 25 s, and was a moment later. Only 29 writes had been acknowledged in 10 s. It did not go on to count them. | None of 124 writes was missing, and none of 123 with a reboot. |
| `kept_records_from_a_later_version` | A read timed out, with 64% of the pages spoilt on a link that drops nothing. | All 36,600 records were right. |
| `restore_airs_clear_though_a_server_remembers` | The new feed was not healthy within 90 s, before any fault. | Held |
| `restore_strands_paying_seats` | A list of 300,000 seats was refused, since a server was not caught up. | Held |
| `held_up_write_undoes_later_on_busy_feed` | Its 550,000 writes met a moment with no broadcaster. | Held |
| `reunite_cannot_be_repeated` | The command, which runs under `strace`, gave no order to interrupt. | Held |

Starvation is the likely cause of all seven, but is not proved, since the servers' logs of those runs were not kept. The first two were also run beside 24 busy loops, on both releases.
The slowest cut-off then took 28.2 s, and the feed of 0.6.0 was not healthy within 90 s, as in the fourth row. The power cut held on both, so that failure was not reproduced.

### The split that can take too long

On the later 6b743a07, 57 of the cases were run again: all of `first`, `network` and `totals`, 14 of `answers` and 7 of `stops`. All held as before, except `split_never_ends_beside_busy_channel`.
It moves 200 idle keys to a new channel while a publisher fills the link, and allows 100 s.

| Program | Runs |
|---|---|
| 22a01a47 | 66 s and 62 s |
| 6b743a07 | Over 100 s, twice |
| 0.6.0 | Over 100 s, in its one run |

This is not [the earlier fault](bugs/split-starves-on-a-full-link.md), in which nothing was copied. In each failure all 200 keys had been copied, and the split waited for them to air, while the full link had stretched the new channel's cycle to between 86 and 94 s.
It ended 2 to 8 s after publishing stopped. Since 0.6.0 fails too, it is not new, but five runs cannot say whether the two commits differ. It was not mended, and is a [known issue](../docs/known-issues.md#the-feed-and-its-publishers).

### The scripts outside the lists

Another 100 scripts were run on one of those two commits, and all held. Of them, 34 were run with a changed step.

| Scripts | Count | Changed steps |
|---|---|---|
| `field` | 18 | The draft's answers in 17. Five also answer a question when they confirm their first file, without which they cannot be set up on 0.6.0 either. |
| `files` | 4 | The draft's answers |
| `sources` | 6 | The draft's answers in five, and `--no-final-break` in one of those |
| `writes` | 8 | The draft's answers in three, and no witness in one |
| `operator` | 11 | The draft's answers in two |
| `clients` | 17 | A multiplier in two, which otherwise report the unconfirmed total as their bug |
| `audit`, `desk`, `record`, `servers`, `terminals` | 36 | None |

All of `upkeep` and `day` are in the lists. The 14 scripts of `sites`, `stress` and `scale` were not run, and the finds of `pages` have no scripts.

The audit's recorder ran random faults under load twice, with `--overrule` for `--trust-file` and a reboot wherever a disk is put back. No check of P1 to P6 was broken in 53,060 and 21,221 answers.
In the first run, 212 of 684 answers named a publisher as silent soon after its rare write. The changelog now asks such a publisher to await a `PING` first, and with that the second run had none.
One of the first run's 677 snapshots on a lossless link aborted with `no_old_versions`. That was not traced. The audit of 0.6.0 had 8 in 6,358.

## Fresh seeds

Of the simulation's 5,000 seeds from 7,100,000, 11 failed on 22a01a47, and three of those still fail. None gave a wrong value or an answer older than P4 allows, but 7104185 answered two versions behind what had reached the terminal.
All but the first three were traced in a scratch build with added printing. Each of those causes but that of 7104713 was checked by one change there.

| Seed | Failure | Cause | In 0.7.0 |
|---|---|---|---|
| 7100094, 7100114, 7100838 | A watch was refused, and two caches passed their limits. | [Reception filled the cache](bugs/reception-passes-the-limit.md). | Mended |
| 7102873 | A cache was 750 bytes over. | As in 7100114, the receiver gave up 2,623 bytes by its own count, and only 1,040 were freed. A second round at that moment makes it fit. | Mended. The trace is the same up to there, and the seed passes. |
| 7103882 | A small read was refused. | As in 7100094, reads gave way while 107 KB of reports waited at a hole, in a cache of 228 KB. Giving up the hole first, from that moment only, passes the seed. | Mended. The seed passes, but takes another course from 14 s on. |
| 7104181 | A cache was 167 bytes over. | As in 7100114, the receiver gave up 1,971 bytes by its own count, and only 1,040 were freed. A second round, from that moment only, passes the seed. | Mended. The trace is the same up to there, and the seed passes. |
| 7104558 | A small read was refused. | As in 7100094, reads gave way while 161 KB of reports waited at a hole, in a channel's share of 277 KB. Giving up the hole first, from that moment only, passes the seed. | Mended. The seed passes, but takes another course from 12 s on. |
| 7102530 | A cycle of 13.681 s was announced, and the real one was 9.858 s. | The sender went on timing pages that no longer existed. | Mended, and the seed is a test |
| 7102794 | A snapshot never ended. | A cache far below the plan kept passing reports. | Still fails, and is a known issue |
| 7104185 | An answer was at version 478 after report 480 had come. | The terminal dropped sound rows as another feed's. | Still fails, and is a known issue |
| 7104713 | A cycle of 7.537 s was announced, and the real one was 5.245 s. | A page that the uplink lost was timed from its sending, and not from its repair. | Still fails, and is a known issue |

**7102530.** A closed page is timed by the open page before it, and `PageDisks::committed` forgets those waits when that page closes. But it counts round the store's new number of pages.
Pages 2 to 5 were closed and timed by page 1, which last aired at 24.75 s. At 33.49 s pages 1 and 6 closed and left one page, so 2 to 5 were never reached. Their waits grew until page 0 had aired, at 37.10 s.
Forgetting every page beyond the new end gives 10.870 s there, and the seed passes. 0.6.0 has the same loop.

No answer was too old: the oldest was 7.9 s, and 10 s are always allowed. One could have been. That beacon allows 21.9 s less the doubt about the clock, and two real cycles were 19.7 s.
By reasoning, the false wait is at most the closed page's turn and then another page's. That is two real cycles, for which 2.25 are announced and an age of 3.6 is allowed.

**7102794.** The terminal had 112,461 bytes where the feed planned for 199,200. A report of over a third of the cache is passed when memory is short, and the cache then reloads.
That befell 114 reports in the 492 s after healing, while a turn took about 25 s. If only reports of over half are passed, none is, and the seed passes. It also passes with twice the planned cache.
With just the planned cache it fails in another way: a read of a prefix does not end, and says that loss outlasts repair about every 12 s. That was not traced further.

**7104185.** `AirReceiver::read` drops the packets of the sender that the last foreign seal named, unless the last true seal was that sender's too. Forged packets that passed for another feed's seals had named the broadcaster, sender 3.
At 39.152 s a true manifest came from sender 63, the simulation's stand-in for a later release. At 39.219 s the seal of reports 479 and 480 was held for a shared signature check, so it did not yet clear sender 3, and all six of its rows were dropped.
The checker's own receiver holds nothing back, and had both reports. By reasoning, a late seal from before a takeover would do what sender 63 did. 0.6.0 has the same filter.

The checker is right that the reports had come, and the fault is the terminal's. But P5 holds as it is defined: rows are not known to be missed until a later block comes, and the silence had lasted 0.11 s of the 0.6 s allowed. The answer had the right values for its version, and was 0.51 s old.
The seed passes if the filter is skipped while packets are held. That change came too late to be tested, and is not in 0.7.0.

**7104713.** This is not the cause of 7102530. The channel had one page, and its bulk stream had about one packet in a second. That page left at 18.67, 25.84 and 33.81 s, so the sender's wait of 6.7 s at 32.63 s was true of what it had sent.
But the uplink lost two packets of the second airing, and the page came whole only with a later packet, at 28.60 s. The checker listens behind the uplink, so its turns were 9.88 and 5.25 s, and the first had ended over 3 s before the announcement.
Every answer passed the check of its age against the real cycles. By reasoning one could fail it, if the sender's turn before the loss was much shorter than the one after.

Seven more seeds finished their pins only under a lighter load, which the simulation allows in 1% of the seeds. They were not traced.
