# The stops that are cured, and those that are left

**Problem.** The known issues listed over twenty ways in which the feed stops, and did not say which of them a program could avoid. This entry gives each a verdict.
[A second reading](#a-second-reading-of-the-proofs) upheld only two of its eight proofs outright, so all that are not cured stay known issues.
Where a proof fell, or covers only a part of its stop, the rest is [listed with what was tried](#left-though-they-could-be-cured). The stops of reads and programs are no part of this entry.

## Cured

| Stop | Cure | What else was weighed |
|---|---|---|
| A second crash before the first server has lost its vote, a crash during a seed, and crashes beside empty disks | [The memory](memory.md) | See there. |
| A second failure beside a move | The bundle holds the move, and its new machine makes it at its first start. The old one works until then, so a move is as short a risk as a restart. | A command that waits for the new machine would hang every script. Two voters under one name would need new names in heartbeats, certificates and the models. |
| A distant site that was off at a start | `round_trip_ms` | A distance that is kept on disk misses a site that has yet to be added. |
| A dead relay after a restart | Servers keep and share the channels that each relay leaves out, and excuse it only from those on which all agree. | A list in the settings would have to follow each relay's own options. A relay that gains a channel and never answers again is not known to need it, with or without a restart. |
| A log that is copied through a slow link | The seeder uses its own copy if that is as good, or else one on a quick link. | |
| An early SIGHUP ends the packaged service's server | [The service blocks it first](bugs/sighup-while-loading.md). | A server that is started by hand still ends, as the proof below has it. |
| A joiner that waits 90 s for a replaced log | It gives up once its sponsor writes in another generation. | |

The status also changed. The feed is unhealthy while any batch has been refused within 3.5 s, which is longer than a batch waits to be refused. The tally of 5 to 10 s would have held up every rolling restart.
One publisher that floods the link now makes the feed unhealthy, which is why refusals had been left out. A caution no longer says that writes are refused.

## We argued that no program can avoid these

Each assumes that a rebooted server's disk may be an old copy, as P6 allows.

| Stop | The two worlds |
|---|---|
| One of three is silent, and a second has rebooted. | The third sees the same whether or not those two saved a write that the second's disk has since lost. The same holds for two silent voters of five and a third that has rebooted. |
| One of three has lost its vote, and a second fails as it returns. | With c removed, a and b must go on after a's reboot. If a and c could also go on, b could not tell a's reboot from a's return with a disk that has forgotten that. Either stop can be avoided, but not both. `SPARE_FOR_SURVIVOR` and `MEMORY_OF_ANY` show it in the model. |
| After a reboot of all, five wait beside two empty disks, or three beside the empty disk of one of two voters. | The disks are the same if one more is an old copy and the write was on just those. |
| A seed is cut short by a reboot while a server is silent. | The silent one may have seeded that generation with the one that rebooted. |
| A survivor that has rebooted waits. | Its disk may be from before the sites were reunited. |
| SIGHUP ends a server that is being loaded. | No program can handle a signal before it runs. |
| A load in which nearly every price moves by one factor is refused. | The file has the bytes of one in another unit. |
| A starved machine answers almost nothing. | Work that exceeds the processors has to wait or be refused. |

## Left, though they could be cured

| Stop | What was tried, and what would cure it |
|---|---|
| One of three has lost its vote, or has begun to join after a restart or a move, and a second fails. So do two more of five. | It is [a trade](memory.md#the-trade) against a stop at each reboot. Both rules that would avoid the two together fail in the model. |
| One of three is off and no voter, and both others reboot. | Going on fails in the model (`SPARE_RESTARTED`), since one of the two may have gone on with the third on an operator's word. No second reader has checked that as a proof. |
| After a reboot of all, three wait beside the empty disk of one of two voters. Five wait beside an empty disk and a server that is off or has an old copy. | Going on unasked loses a write in the model once one more disk is old (`TRUST_LAST_VOTER`, `TRUST_THREE`). Where that is beyond P6, the wait is a caution that we chose to keep. |
| A seed is cut short by a reboot, or a rebooted server's seed by a crash, while a server is silent. | Ignoring the later promise fails in the model (`VOTER_PROMISED`). The second reading expects a narrower rule to pass, and none was tried. |
| Two survivors that have both rebooted wait. | Nothing was tried. |
| The seeder itself is lost during a seed, with no other silent server back. | It was reasoned through for [the memory](memory.md#options). The cure would stop a rebooted server from joining a seed, which is as rare. |
| Three wait beside two old copies and a current disk. Three that grow to five wait after a crash and a reboot. Four become three just as all crash. | Nothing was tried beyond the memory. The rule does without no voter that the list no longer names. |
| A survivor that has only crashed waits, and `reunite` takes a start. | Nothing was tried. It needs a list of one or two servers, and the models and `SavingRule` assume three. |
| A hung voter keeps a joiner out, or every voter holds a damaged entry. | [Hung voters are removed first](bugs/hung-disk.md), while any can be spared. Giving the hung member another URL was not tried. |
| A server never joins over a link that the log fills. | [It joins last](bugs/slow-link-stops-the-log.md). Only a smaller log would help. |
| Two joiners get in each other's way at a very slow seeder after `replace`. | The memory ends the wait for an operator after crashes. Nothing was tried for reboots. |
| Every disk is slow, or batches are large on slow disks. | [Timeouts follow each disk's syncs](bugs/slow-disks-and-old-permits.md), and the lease follows the commits up to 1.5 s. A declared time for syncs was not built, since terminals are stale once a commit takes 600 ms. [Large batches](bugs/large-batches-on-very-slow-disks.md) were not traced. |
| Handovers that do not help, and none for a loss under a tenth | Nothing was tried. Probes are already compared by their likelihood, but [only above a tenth](bugs/uplinks-judged-by-a-threshold.md). Loss before a relay shows only with the real air, so each handover is the measurement. It needs one table of what each server's air lost at each destination. |
| Late resumption after a fade behind the only witness, a blackout, or a fast clock that ended seats | [A replay from the witness's gap](bugs/slow-resumption-after-a-witnessed-fade.md) and [new reports within a replay](bugs/013-new-reports-behind-a-replay.md) were tried. Nothing more was tried for [the seats](bugs/fast-clock-ends-seats.md). The link's rate bounds all three. |
| A write ends with no outcome just after the broadcaster is lost. | Nothing was tried. Its server could cancel the ticket through the log. |
| `draft` takes names for steady. | Nothing was tried. |
| A server on an empty disk has no models. | Models are saved for a restart. Fetching them with the checkpoint was not tried. |
| Distant sites take about half a million updates a second. | [A wider window of waiting writes, with the publishers spread,](three-sites.md) raised it from 460,000 to 554,000, in one run each. It needs several entries in flight, which was not built. |
| A starved machine answers almost nothing, and servers at 25 times their load air few pages or hand over. | [Cheaper models and pages, and fewer handovers,](overload.md) were built, and bear a smaller overload. Nothing was tried for a machine that other programs starve. |
| One huge batch or list of seats holds up the air. | [Long blocks are broken up](bugs/large-batch-silences-a-slow-channel.md), and [a batch that the log cannot commit in time is refused](bugs/083-large-batch-on-slow-disks.md). A limit by the time to apply was not tried. |

## A second reading of the proofs

A model that wrote none of them checked the eight proofs by reading, and ran nothing. Two hold, three hold with a condition, and three do not hold as they are written.

| Stop | Verdict | Why |
|---|---|---|
| One of three is silent, and a second has rebooted. So are two and a third of five. | It holds. | The silent ones must still be voters, and the others may have been cut off from both them and the air. Together with the rebooted one they are a majority, so they could have saved a write. |
| One of three has lost its vote, and a second fails as it returns. | It holds only as a choice. | The argument shows that one of two stops must remain, and not that this one must. The two macros show that two particular rules fail. It should be listed as a trade. |
| After a reboot of all, five wait beside two empty disks, or three beside the empty disk of one of two voters. | It holds for five, and not for three. | P6 allows five servers two empty disks beside an old one, and three holders save a write. It allows three servers only one disk that is old or empty, and the second world needs two. Within P6 the remaining voter is current and was in every quorum. So that wait is a caution beyond P6, which a program could drop. |
| A seed is cut short by a reboot while a server is silent. | It does not hold. | The named test has five servers and one silent. A saved write is on three, so one of the four that answer has it even if another is an old copy. The silent and the rebooted one are no majority, and can acknowledge nothing. `VOTER_PROMISED` is expected to fail on a running seeder or a generation's number, not on a write. Of three, a seeder that has not rebooted knows that the generation was promised to itself. Only where the silent and the rebooted could be a majority does the first proof apply. |
| A survivor that has rebooted waits. | It holds for a site of one server. | That server must also hear nothing of the others. If two survivors both answer, only one can have an old copy, so the other shows whether the sites were reunited. |
| SIGHUP ends a server that is being loaded. | It holds for the program alone. | Whatever starts the server can ignore or block the signal first, and that lasts through the loading. The test itself has to undo this with `env --default-signal=HUP`. So the packaged service could avoid it. |
| A load in which nearly every price moves by one factor is refused. | It holds. | A file that does not state its unit has the same bytes in both worlds, so a program must refuse both or load both. |
| A starved machine answers almost nothing. | It does not hold. | The argument shows that the excess must wait or be refused. It does not show that the rest must fail too. A program that refused the excess cheaply would answer as much as its processors allow. |
