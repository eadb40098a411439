# A hole on the uplink cost every open read a turn

**Found by** a model tester, in the first run of the whole test on separate machines. The five slowest reads took 121 to 128 s, against a median of 47.5 s.
A model-written study then made the same tail with bunches of 0.3 to 0.7 s that the link dropped.

**Cause.** The monitors vouched only for reports. Pages that every terminal had lost aired again only if a replay took the disks back, and that began new streams,
which ended whatever the terminals were mending. It also threw out a run of packets that had their numbers already. The monitors took that gap for a loss which the
standbys' probes did not share, so the air was handed over as well.

**Fix.** The monitors name the rows that they lack, and the broadcaster [sends those again](../shared-holes.md). A replay then leaves the streams alone.

**Tests.** `SharedHole` in the simulation, and `LossyUplink`.
