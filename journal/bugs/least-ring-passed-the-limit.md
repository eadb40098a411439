# The reports that are always kept took a small cache past its limit

**Found by** the seeded simulation, once it showed terminals the steps of their clocks. In seed 99 a cache of 246,000 bytes held 246,314.

**Cause.** Each section keeps 64,000 bytes of reports whatever else is given up, since no page can be brought up to date without them.
Here those took 98,088 bytes, tracked records 78,183, and models, packets and one page the rest. Nothing more could go.

**Fix.** As a last saving, each section gives up to half of that, but only if that is enough to keep the limit. A cache that would be over anyway keeps its reports.

**Cost.** A page that is late by more than the shorter ring then waits for its next airing.

**Test.** None of its own. Seed 99 passed with the fix and nothing else changed, and the simulation checks the limit at every step.
