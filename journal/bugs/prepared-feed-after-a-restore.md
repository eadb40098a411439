# A restore can leave a prepared feed's terminals dark

**Found by** a model tester, on real processes.

**Promise.** A feed that is only prepared stays clear through a restore if it is running. At `seats encrypt`, terminals with a seat go on without a gap (docs/seats.md).

| How it showed | Cause |
|---|---|
| A prepared feed of 300,000 seats was restored, and then encrypted at once. Both of two paying terminals said `awaiting_key`, and publishing was refused for 231 s. Without the restore there was no gap. | The restore draws new weekly secrets, which the seats' files lack. `seats encrypt` waits only for the key's notice, and not for a turn of the seats. |
| A running, prepared feed was restored with a `TMPDIR` that had room for the backup, but not for the feed's present records. The command warned of the full disk, and encrypted the air for good. With more room the air stayed clear. | `Restoration::recall` learns that the feed is running only by taking a whole backup of it. If that fails, the feed counts as stopped. |

**Fix.** The first key waits until a monitor has heard a turn of the seats. A feed that is not known to be encrypted takes `--encrypted`.

**Test.** `test_a_prepared_feed_is_encrypted_without_a_gap_after_a_restore`.
