# The audit of 0.5.0

A model auditor that wrote none of the product [listed the promises](../tests/audit/promises.md), and added the scenario
[`combined`](../tests/audit/README.md#everything-together), with nine new checks. It has channels, seats, five servers in three sites and attached programs on
one feed. No run gave a wrong answer or lost an acknowledged update. Two faults stay open, and the rig was often short of processors.

## Runs

All had `--scale 0.02 --rate-factor 10 --cache-factor 10 --terminals 3`, on a machine of 32 cores with a load of 20 to 130. Each had two shared cores
unless the table says more, which is fewer than the rig needs. `tour` and the first three ran on eb06411d, and the rest on 1e88fe87 unless the table says otherwise.

| Scenario, seed | Outcome |
|---|---|
| `combined`, 1 | It stopped at the restore through a fault of the rig, which left six checks unproven. Two checks were wrong. |
| `combined`, 2 | 48 of 50 kept, in 79,144 answers. "Terminals answer again" and "Other channels go on" broke once each. |
| `combined`, 3 | 47 of 50 kept. The same two broke, and so did "P1 on air", in 267 of 3,058 cases. |
| `combined`, 4, on four cores | 49 of 50 kept, in 82,557 answers. "Heals unaided" broke. |
| `faults`, 12 | "P1 on air" broke in 414 of 1,413 cases, beside other tests. The same seed kept all without them. |
| `tour`, `five`, `old-disks`, `lone`, `absence`, `loads`, `interfaces`, `access`, one seed each | All kept |
| `sites`, 20 | No verdict. It shared its cores with another run, and the judge crashed on a branch whose publishers never got started. |

## What each failure was

| Failure | Cause | What was done |
|---|---|---|
| P1 on air, 680 cases | The rig's own link fell over 10 s behind, in both runs during the same 30 s. The kernel's stamps show the full rate arriving, until the link's socket overflowed. Terminals said `too_old`. | The summary now gives the link's longest delay. |
| P1 on air, 1 case | The check was wrong. A batch touched only channel 0 as channel 2 fell silent. It was readable within about a second, but the watch needs every channel. | On a sold feed, reads of the batch's own channels count. This was changed after a failure, and nobody has reviewed it. |
| Terminals answer again, and Other channels go on | [A server that has just started airs no pages](bugs/no-pages-from-a-new-server.md), and overload stretched that to 25 s and more. Cold terminals were still collecting. | It is a known issue. The checks and the scenario are unchanged. |
| Unfinished loads, 152 cases | An answer warns of a load that can change only keys which it withholds. That errs on the safe side. | The check allows it. |
| Paying seats read, unproven | Its forgery withheld a channel that was rightly being cut off. | The forgery withholds them all. |
| Heals unaided | The rig stopped the daemon before its attached programs' last reads. | The daemon waits for them. |
| The restore | The rig started four of five servers, which rightly went on by themselves. | It starts two. |

## The procedures, from their text

These ran on three servers with TLS, two publishers and a terminal.

| Procedure | Outcome |
|---|---|
| A backup, a dry run, a restore, undoing it, a double loss, `replace`, the loss of every disk, a rehearsal | As written |
| `survive`, and again after a restart; moving a feed, and moving back; going back from a rebuild | As written |
| `reunite` | Refused, for want of `--publishers`. The page now names the options. |
| A rebuild | Its first step gave each server twice, and its third failed on a used folder. Both are corrected. |
| A rebuild while the relay hangs | [It forgets the relay](bugs/rebuild-forgets-relays.md), as was suspected. The steps now keep `data/relays`. |

## Not done

- No run of `combined` in the table kept every verdict.
- Nothing ran at full size, and the scenarios that the table lacks did not run.
- `combined` takes too long for the tests, and needs more cores than they can count on. They hold its checks against a small record and its forgeries.
- Recovery from damaged logs, "two histories", and undoing a mistaken move were not followed by hand.
