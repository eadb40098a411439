# Writes were acknowledged by a minority of the servers, or by one site

**Found by** model testers, on 0.5.0.

**How it showed.** Each of these lost 20 of 20 acknowledged writes when the servers that had taken them were lost.

- Of five servers, two had been taken off the voters and a third was cut off or paused. The other two acknowledged alone. P6 had been narrowed to allow that.
- Of sites A, A and B, only the link between etcd's leader and B was cut. B stayed out for good, and A went on alone.

Changes of publishers and schema did not wait for a second site at all, so a confirmed revocation was undone.

**Cause.** Durability followed etcd's voters, which shrink for the sake of availability. A second of silence passed for proof that a site was down.

**Fix.** `SavingRule` demands a majority of the listed servers, and two sites. Receipts and operators' changes wait for it, and batches are refused after 2 s without it.
A site is left out only while the log notes each of its servers as off. A server notes that itself as it stops, or `kestrel replace --confirm-off` does, and the server takes it back once it votes.
A server that is added or moved starts with that note, so that a new site stops nothing. etcd's leader gives way to a voter that reaches more servers. P6 is again as 0.4.0 stated it.

**Rejected.** A refused connection could show that a server has crashed, but a firewall gives the same answer for one that runs. Three servers need no count while two of them vote,
but etcd cannot make a removal conditional, so they are counted too.

**What is left.** If a whole majority's disks are bad and one of them is an old copy, a write can be lost without notice. That is two missing logs and an old disk of five,
or one server confirmed off and an old disk of three. The servers then see exactly what they would if the write had never been made and the copy were current, and in that case P6 has them go on.

A second model read that proof, and found that it holds only if nothing that is left has heard of the write. But a write airs before it is acknowledged, so a witness, or the monitor of a server
that was cut off from the log, may have heard its version. The two histories then differ. Servers could also stop and ask in both, which costs only availability. [A witness now objects](old-copies-lose-writes-unnoticed.md).

**Cost.** Where one site has a majority, a crash or a cut of the other stops publishing until it returns or the operator confirms it off. Writes of the first 2 s then end with an unknown outcome.
With three of five left, a restart of one stops acknowledgements until it has rejoined.

A site that was shut down and starts again while it is cut off still counts as off, since the others cannot know. The status says throughout that only one site holds the updates.

One client made 400 single writes at the broadcaster, on loopback with disks in memory. The five cores were shared with other tests, so the runs differ widely. Each cell has four runs.

| | 0.5.0 | Now |
|---|---|---|
| Three servers: median acknowledgement, ms | 3.9, 3.1, 3.0, 3.3 | 30.0, 3.5, 5.1, 3.8 |
| Its 99th percentile | 17, 15, 14, 13 | 294, 16, 29, 18 |
| Five servers: median acknowledgement, ms | 7.0, 3.6, 4.4, 4.6 | 8.1, 9.0, 4.9, 6.1 |
| Its 99th percentile | 25, 14, 17, 19 | 62, 57, 24, 25 |
| Two of five are off and a third restarts: longest gap, s | 0.18, 0.37, 0.04, 0.39 | 0.93, 0.85, 1.33, 2.16 |

**Random faults.** Three runs of `site_faults.py`, two at 2+2+1 and one at 2+1, had 1,012 faults and lost none of 48,019 acknowledged writes. Five stories at 2+1 lost a disk beside a move, and needed the recovery.
A fourth run, at 2+1, ended after 66 faults with its last story unchecked. A disk from before such a recovery had come back, and the feed asked about two histories. The script now takes fresh copies after a recovery, and the run at 2+1 above repeated that seed.

**Tests.** `SavingRule.*`, `HoldersTest.*`, `SAVE_ON_COMMIT` in `voters.pml`, and in `test_sites.py` the tests of a second site, of an operator's change, of two of five, and of a server that the leader cannot hear.

## The cost on the main path

Commit 592c8138, which has the other fixes of 0.6.0 too, ran alternately with 0.5.0 on 32 quiet cores, three times each. Each run played `market` at full size
for 15 s, with three servers and four terminals. None broke a promise, but each checked only 20 to 24 answers.

| Acknowledgement, ms | 0.5.0 | 592c8138 |
|---|---|---|
| Median | 21.4, 21.6, 20.6 | 23.0, 23.4, 21.6 |
| p99 | 384.0, 37.4, 35.7 | 37.6, 38.0, 37.4 |
