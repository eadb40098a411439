# A rebuild took whatever authority lay beside the root key

**Found by** a model tester, with a copy of the folder from before a change of authority. Publishers could not verify the new servers.

**Cause.** Only `server add` and `certify` compared the folder with a bundle.

**Fix.** `rebuild` compares it with its `--config`, and `create --root` with the bundles beside the root key, if there are any.
An abandoned rebuild also puts the servers' own authority back in that folder, which the tester had named as a lead.

**Tests.** `test_a_rebuild_takes_no_other_authority_than_the_servers` and `test_an_abandoned_rebuild_leaves_the_servers_authority_as_it_was`.
