# `restore` did not say whom it left revoked

**Found by** a model tester, on real servers.

**How it showed.** `restore --publishers q` exited with 0 and printed nothing about `q`, which the disk knew as revoked and which rightly stayed so.

**Cause.** The command listed only the credentials that stay good.

**Fix.** `restore` and `recover` also list every publisher in the settings whose credential is revoked. It costs nothing.

**Test.** The tests of revocation through a restore, in `test_publisher_access.py`.
