# After a restore, writes are acknowledged that terminals ignore

**It cannot be mended on a one-way link.** It comes from [the design of lineages](../lone-server-forks.md).

**How it shows.** A restore signs with a retired key, or its clock is behind a lineage that only the terminals know.
The servers hear their own air and acknowledge. Terminals say that they are stale, and give no wrong answer.

**Why.** Take a backup and the offline bundles. In one history nothing follows them. In another, the key was changed or a
higher lineage aired, and then those servers were lost. The restore has the same inputs in both, since terminals send nothing,
so it acknowledges in both or in neither. Nor may terminals give way, or a stolen key or a replay would take them back.

**What to do.** Give the restore the current `root.key`, check a reference terminal afterwards, and use `--above-lineage` if
it says `old_lineage`. The expected failure `test_a_restore_that_terminals_ignore_acknowledges_no_write` shows it, though no program could pass it.
