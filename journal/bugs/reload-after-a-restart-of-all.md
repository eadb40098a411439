# A restart of all servers makes every terminal reload

It was never released. It was the price of [a lineage for each generation](../generation-lineages.md).

**Found by** a model that read the changes to the audit.

**How it shows.** Three or five servers start without a running quorum, and acknowledge writes at once. Terminals drop their
caches, so one that held a record cannot answer with its update until it has heard the record again. In one audit at scale
0.02, with a real cycle of up to 40 s and further server faults, the terminal that loses nothing first answered its watch
54 s after the air was back. Release 0.3.0 kept the caches. No answer is wrong, and the terminal says that it is waiting.

**The cause.** A terminal could not tell a clean restart from [old disks on every server](050-old-disks-fork.md).

**The fix.** [The beacon names the lineage's ancestors](../lineages-on-air.md), and a terminal that has heard nothing beyond them goes on as
after a takeover. The servers send again what the old lineage committed and did not air. A lone server's restart keeps caches too, which
it did not in 0.3.0. The audit's "P1 on air" is 0.3.0's again.

**The cost.** A few bytes in each block. Terminals of 0.3.0 still reload.

**The tests.** `test_a_warm_terminal_reads_an_update_within_ten_seconds_of_a_restart_of_all_servers`, which was a strict expected failure,
`Lineages.ACacheStaysOnlyIfAllThatWasHeardIsInherited`, and the simulation's `RestartOfAll.*`.
