# A rebuild can sign with a retired key

**Found by** a model tester, on real processes.

**Promise.** A rebuild makes the next signing key, and terminals carry on (docs/operations.md).

**How it showed.** The signing key was changed twice with an offline copy of `root.key`. The feed was then rebuilt with the copy beside its bundle. It was healthy, and
acknowledged a write, while its terminal said `wrong_key`. Release 0.5.0 does the same. With one file throughout, the terminal read the write.

**Cause.** `create --root` takes the serial from that file alone, although the bundle beside it has a higher one. The steps of a rebuild do not mention `--above-serial`.

**Fix.** The serial is above those on the disks beside `root.key`, and above the count of minutes since 1970.

**Cost.** A rebuilt feed's serials have eight digits.

**Test.** `test_a_rebuild_beside_the_old_bundles_makes_no_retired_key`.
