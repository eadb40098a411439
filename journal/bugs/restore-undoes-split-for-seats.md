# A restore from before a split lets seats read keys that they were not sold

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** A key of a channel that the seat lacks is `not_entitled`, and a restore demands the current list of seats (docs/seats.md).

**How it showed.** An encrypted feed is backed up, and `add-channel` then moves the keys under `O:` to `options`. Seat 1 has only `rest`, and gets
`not_entitled` for them. The backup is restored on the running server with the current list, in which the other seat has `*`. The command said nothing
of channels, and seat 1 read a new write under `O:`, in 2 of 2 runs. With a backup from after the split it did not. A list that names `options` is
refused, so such a feed cannot be restored with its current list at all.

**Cause**, from reading the code. The restore gives `read_seat_list` the backup's channels, and does not compare their prefixes with the running feed's.

**Fix.** If the running feed or a server's disk knows a channel that the state lacks, a list with any limited seat is refused. Those seats wait until
the operator has split the feed again. If every disk is lost, only a list that names the later channel shows the split.

**Test.** `test_a_restore_speaks_of_the_sold_channel_that_it_undoes`.
