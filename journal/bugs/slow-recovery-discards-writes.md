# A slow `recover` discarded the writes of a feed that had gone on

**Found by** a model tester, on real processes. Release 0.5.0 has it too.

**How it showed.** A `recover` was paused while it read its disk. Meanwhile the feed went on, by `replace --confirm-off` or by a recovery on another disk, and
acknowledged about 60 writes. The first command then restored its state over them, and exited with 0.

**Cause.** It checked for a quorum and for better logs only before it read its disk.

**Fix.** It asks again after that, and once more when the state has been staged. It is refused if any server runs a member, or holds another log or checkpoint
than the one that it judged. A server whose member runs also refuses the order itself. The rule of `survive`, that each server must still be in the same stop, did not suit,
since an emptied server begins a new stop when it hears of the list from this very command.

**Cost.** A recovery must be run again if a server restarts or tries to seed at that moment.

**Test.** `test_a_slow_recovery_discards_no_write_of_a_feed_that_has_gone_on` fails without the fix. No test reaches the server's own refusal.
