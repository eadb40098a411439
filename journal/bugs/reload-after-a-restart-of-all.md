# A restart of all servers makes every terminal reload

**Open, and new in 0.4.0.** It is the price of [a lineage for each generation](../generation-lineages.md).

**Found by** a model that read the changes to the audit.

**How it shows.** Three or five servers start without a running quorum, and acknowledge writes at once. Terminals drop their
caches, so one that held a record cannot answer with its update until it has heard the record again. In one audit at scale
0.02, with a real cycle of up to 40 s and further server faults, the terminal that loses nothing first answered its watch
54 s after the air was back. Release 0.3.0 kept the caches. No answer is wrong, and the terminal says that it is waiting.

**Why the fix stays.** Without it, old disks on every server gave [wrong answers](050-old-disks-fork.md), which is worse.

**What would mend it.** The air could name the version at which the new lineage left the old one. A terminal that has not
passed that version could keep its cache. That was not built.

**Test.** `test_a_warm_terminal_reads_an_update_within_ten_seconds_of_a_restart_of_all_servers` is a strict expected
failure. Its body passes on 0.3.0.
