# A range at a pinned time, or several large reads at once, took a gigabyte

Found by a model tester. One pinned read of 50,000 records of 12 KB took the daemon from 75 to 950 MB before it was
refused, and eight reads of 14,000 named keys took as much.

**Cause.** The bound on decoded copies left out those of pinned reads, and was for each read by itself. A piece of a
scan counted its text afresh in each step.

**Fix.** A pinned read counts its copies as it decodes them, and a piece counts over all its steps. The open reads share
one bound, the size of the largest answer. The read that grows past it is refused, unless it is within a sixteenth of it.

**Cost.** Large pinned reads that each fit, but not together, may now be refused. Copies hold whole groups, so they may
pass the bound when the fields that were asked for would not. Answers that have been made are their callers', and
[the daemon counts its own](many-large-answers.md).

**Test.** The tests of `CompressedRecords`.
