# `recover` as root left a feed that did not start

**Found by** a model tester, with servers that ran as another user, as under the package.

**How it showed.** The command succeeded. The server could not read the new checkpoint, and never started.

**Cause.** Neither `recover` nor `restore` looked at who owns the folder, and the manual named the user only for `restore`.

**Fix.** Both refuse to run as root on a folder of another user. Giving the new files away instead would have root change owners inside a folder that a lesser user controls.

**Test.** `test_root_leaves_no_files_that_the_servers_user_cannot_read`.
