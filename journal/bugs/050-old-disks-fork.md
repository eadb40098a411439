# With every disk put back, a terminal mixed two histories

**Found by** a model tester, on three real servers. The project's own records had foreseen it.

**How it showed.** A terminal that was off while the disks were put back answered with a write of each history, in all
249 answers of 30 s.

**The cause.** A seeded generation kept its lineage, so version numbers were used twice.

**The fix.** [A lineage for each generation](../generation-lineages.md), which also gives the cost and what is left. An
append or a takeover names its lineage, so a server that ran on through the seed cannot write into the new one.

**The tests.** `test_terminals_never_mix_two_histories_when_every_disk_is_put_back`, and `Lineage.*`.
