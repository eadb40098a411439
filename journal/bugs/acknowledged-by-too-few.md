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

**What no rule can mend.** If a whole majority's disks are bad and one of them is an old copy, a write can be lost without notice. That is two missing logs and an old disk of five,
or one server confirmed off and an old disk of three. The servers then see exactly what they would if the write had never been made and the copy were current, and in that case P6 has them go on.

**Cost.** Where one site has a majority, a crash or a cut of the other stops publishing until it returns or the operator confirms it off. Writes of the first 2 s then end with an unknown outcome.
With three of five left, a restart of one stops acknowledgements until it has rejoined. A server that has been added and not started counts as a failed one.

**Tests.** `SavingRule.*`, `HoldersTest.*`, `SAVE_ON_COMMIT` in `voters.pml`, and in `test_sites.py` the tests of a second site, of an operator's change, of two of five, and of a server that the leader cannot hear.
