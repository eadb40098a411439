# A lone server's old disk is ignored after one start with a slow clock

**Open, and new with [the names of sites](../generation-lineages.md).** A model tester found it on real processes. No fix was tried, and it has no test.

**How it shows.** A lone server starts once with its clock 60 s behind, and then with the right one. Its disk is then put back from an
earlier copy. The server acknowledges writes and is called healthy, but terminals say `old_lineage`, also after a further restart.
If the clock was never wrong, they follow within a second.

**Cause.** `start_time_afresh` begins a new site without saying so, and the copy then counts as an abandoned one. It also doubles the
lineage's number, since `lineage_of_next_generation` measures an age from an origin that is not a time.

**Two more of the kind,** from the same tester.

| How it shows | Cause |
|---|---|
| An abandoned lone site starts once with its clock 30 days ahead, while the site that replaced it 4 s later is down. It takes terminals from that site for good. | `start_time_afresh` turns a generation's number into a site's origin. It takes a clock error of 100,000 times the span between the two restores. |
| Three servers once started with the seeder's clock a day behind. Whenever all disks are later put back, the new lineage can be below the terminals'. They stay at `old_lineage` while writes are acknowledged. | The random step in `new_lineage.cpp` is sized for microseconds, but generations count tenths of a second, so the clock may never catch up. With names on air the step could be 1. |

**What to do.** `kestrel recover` is the documented way back for a disk of an abandoned site. It was not run for this case.
