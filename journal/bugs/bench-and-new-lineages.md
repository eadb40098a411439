# The bench called every restart of all servers a broken promise

**Found by** the fault runs, in 6 of 6.

**How it showed.** Each run had one violation of P6, "the air changed to lineage", and hundreds of P2, for every answer from before it.

**Cause.** The checker knew one lineage for a run. Since [the fix for old disks](../generation-lineages.md), a restart of all servers begins a new one. The audit had learnt that, and the bench had not.

**What failed on the way.** The first fix (82065205) was looser than it had to be, as a second reader, a model, found. An answer could pair the old lineage with a version of the new one,
or carry a lineage a second before it aired. A terminal or a pin could go back in lineage. A stop excused a rise at any later time, and any fault on every server counted as a stop.

**Fix.** The checker allows a rise only if all servers were stopped, and the old lineage fell silent within a second of that. It still judges all the versions as one history.
An answer's lineage must have aired, and its version must not be a later lineage's. Neither a terminal's lineage nor its version may fall, and a pin keeps both.

**Test.** `TwoLineages.*`. Five of the eight fail on the first fix.
