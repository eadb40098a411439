# A restore compares channels by their names alone, so seats read keys that they were not sold

**Found by** a model tester, on real processes.

**Promise.** A key of a channel that the seat lacks is `not_entitled` (docs/seats.md).

**How it showed.** Seat 1 has only `rest`, and gets `not_entitled` for the sold channel's keys. A backup is restored on the running server with the current
list, and the command says nothing of channels. The seat then read a new write to such a key:

- For 39 s, if the backup was taken while `add-channel` was still moving 20,000 keys at 1 Mbit/s. The leak ended with the move.
- For good, if the backup was from before a rebuild that gave the channel a further prefix. Release 0.5.0 does that too.

With a backup from after the move or the rebuild, it read nothing.

**Cause.** `read_grants` looks only for a channel's name that the restored state lacks. It does not compare the channel that each prefix has in the two states.
A channel that is filling has its name, while its keys still air on the old one.

**Fix.** Limited seats are refused wherever a key airs, in the restored state, on a channel of another name than it has or will have in the latest.

**Cost.** A new history from the middle of a split takes only seats with `*` until that has ended.

**Test.** `test_a_backup_from_the_middle_of_a_split_gives_no_seat_its_keys` and `test_a_backup_from_before_a_rebuild_gives_no_seat_the_keys_that_it_moved`.
