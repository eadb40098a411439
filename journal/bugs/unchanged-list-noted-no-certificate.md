# A bundle that changed no address was never revoked

**Found by** a model tester, on real processes.

**Promise.** The servers refuse the old machine's certificate (docs/operations.md).

**How it showed.** After `server move` to the same address, the old bundle still took a backup. So did the bundle of a repeated `server add`, after `server remove`.

**Cause.** A certificate was noted only as part of a change of the list, and these commands change none.

**Fix.** No `add` or `move` succeeds until the log holds its certificate. If the list stays as it is, the command notes the certificate by itself, and waits for
every voter's disk. A move revokes the server's other certificates. A repeated addition leaves them good, since one may be in use, and the removal revokes them all.

**Cost.** With TLS, a move to the same address is refused while that server answers. Without a quorum, such a command still writes its bundle, which the
feed may need in order to start. But it then fails, and says that the bundle may never be revoked.

**Tests.** `test_a_move_to_the_same_address_revokes_the_old_certificate`, `test_a_server_is_moved_to_the_same_address_with_its_own_bundle` and
`test_every_bundle_of_a_repeated_addition_holds_until_the_removal` fail without the fix.
