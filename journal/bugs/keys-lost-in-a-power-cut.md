# A power cut lost a new signing key or credential

**Found by** a model tester, in 0.5.0.

**How it showed.** Ten seconds after a change of key, a cut left `signing.key` empty on every server, and none started, even with
a kept key. After `publisher rotate` and a cut, the file held the revoked credential.

**Cause.** SIGHUP took the key without syncing it, a start read `signing.key` before it looked for the kept key, and the
credential's rename was not synced.

**Fix.** SIGHUP syncs the bundle first, and keeps the old settings if it cannot. A server keeps its good key whenever the file is
unusable, and starts with that. The rename is synced.

**Cost.** A reload waits for the disk.

**Test.** `test_a_new_signing_key_is_synced_when_it_is_taken`,
`test_a_server_starts_with_its_kept_key_if_the_installed_one_is_empty` and `test_a_new_credentials_name_is_synced`.
