# A used seat number was forgotten, or given out again

**Found by** a model tester, in 0.5.0.

**How it showed.** After a restore `seats list` lacked a cut-off number. Given to a new customer, it let the old customer's
terminal read.

**Cause.** A restore built the table from the list alone, and no command checked for used numbers.

**Fix.** A new history keeps each number that has had a channel in the state or on any server that answers. `seats apply` and
`--seats` refuse to give channels to a number that was cut off.
A rebuild reads any disks beside `root.key`. Where no server remembers, the list's rows without channels count as used, and a list
with none is refused without `--confirm-numbers`.

**Cost.** A customer who comes back takes `--confirm-returns`.

**Tests.** `test_a_used_seat_number_is_refused`, `test_a_restore_revives_no_seat` and `test_a_new_history_remembers_used_seat_numbers`.
