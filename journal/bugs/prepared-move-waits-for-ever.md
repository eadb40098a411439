# A bundle of `server move` waited for ever once the others had moved

**Found by** a model tester, on real processes.

**How it showed.** Three bundles were written first, and the third never took its place. After three moves, the first server could not be replaced from its bundle either. Both said that nobody answered, beside a feed that ran.

**Cause.** The bundle gave up when nobody on its own list answered, before it asked the old machine. And while it waited it had no supervisor, which is how the others tell a server their addresses.

**Fix.** It goes on to ask the old machine, and it listens on the supervisor's port for the list that each call carries. It gives no status, so it still counts as silent.

Once every disk was lost, the same bundles all waited, and no restore reached them. A restore now shows each silent server the backup's list, which only a waiting bundle takes. A backup from before the move cannot help.

**Tests.** `test_bundles_take_their_places_though_all_the_other_servers_have_moved` and `test_the_bundles_of_three_moves_restore_a_feed_that_has_lost_every_disk`.
