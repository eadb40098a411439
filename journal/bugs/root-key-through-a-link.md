# `rotate-key` replaced a link with a copy of the root key

**Found by** a model tester, who kept `root.key` on another medium and gave a symbolic link to it.

**How it showed.** The link became a local file with the secret in it. The real file kept its old serial, which was then given out again.

**Cause.** `next_signing_key` replaced the path that it was given.

**Fix.** It locks and replaces the file that the path leads to. No other command replaces a file that the user names. It costs nothing.

**Test.** `test_a_rotation_through_a_link_leaves_no_copy_of_the_root_key`.
