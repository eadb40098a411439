# The bundles of an abandoned rebuild took the feed over

**Found by** a model tester, who abandoned a rebuild, wrote to the feed, and then did the rebuild's second step. The feed went on without the write.

**Cause.** `--abandon` only thawed the feed. The bundles kept their permit for a new log, and their later key.

**Fix.** A rebuild notes its folder in `root.rebuilds`, beside `root.key`. Before it thaws the feed, `--abandon` takes the permit from each bundle there that would succeed the running history. Such a server says that it has no log.

**Left.** A copy that was made before then still starts. Nothing that it can read has changed: the old servers are stopped, and their bundles replaced. The machine's memory could tell it, but only on the same machine and until a reboot.

**Test.** `test_the_bundles_of_an_abandoned_rebuild_do_not_start`, whose case with a copy is an expected failure.

**What a model tester then found.** A rebuild that was abandoned while it wrote its bundles still ended well, and told the operator to use them. It now looks at the freeze again afterwards, disables them and fails.
The tester's script showed that with 2 million records, before and after. No test of ours reaches that window.
The bundles still stay enabled if `--abandon` is given the copy of `root.key` in the new folder, or if a restore came between.
