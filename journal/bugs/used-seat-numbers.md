# A used seat number was forgotten, or given out again

**Found by** a model tester, in 0.5.0.

**How it showed.** After a restore `seats list` lacked a cut-off number. Given to a new customer, it let the old customer's
terminal read.

**Cause.** A restore built the table from the list alone, and no command checked for used numbers.

**Fix.** A new history keeps each number that has had a channel in the state or on any server that answers. `seats apply` and
`--seats` refuse to give channels to a number that was cut off.

**Cost.** A customer who comes back takes `--confirm-returns`.

**Left.** A rebuild knows no numbers, and a restore after the loss of every disk knows only the backup's.

**Test.** `test_a_used_seat_number_is_refused` and `test_a_restore_revives_no_seat`. `test_a_rebuild_remembers_used_seat_numbers`
is an expected failure.
