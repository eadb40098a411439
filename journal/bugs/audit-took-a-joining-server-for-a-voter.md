# The audit took a joining server for a voter

**Found by** a run of the audit's `keys` scenario at scale 0.02, which called "Lineages rise" broken.

**How it showed.** Twice in one run, terminals answered from a lineage that "nobody began". No lineage fell, and every other promise was kept.

**Cause.** The fault was the audit's. The scenario restarts one server and at once kills another. The first does not vote yet, so the quorum is lost, and the
three start a new lineage from the best log, as the manual says. The audit saw two running processes and took them for a quorum.

**Fix.** A restarted server counts only if it says that it votes, until the feed is healthy or it has voted on air. Every other running server counts whatever it says, so a quorum that is lost
without cause still breaks the check. The scenario is unchanged. Answers from such lineages were left out of the branch's checks, and are now judged too.

**Cost.** Up to one more look at each server's status before a start.

**Test.** `test_only_a_start_beside_too_few_voters_excuses_a_new_lineage` failed with the old count.
