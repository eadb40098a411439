# A rebuild drops the witnesses

**Found by** a model tester, on real processes. It is open.

**How it shows.** After a rebuild by the manual, the feed was healthy while its witness was dead. With `behind` it refused every write. If the section was in
`feed.toml`, the servers exited, since its token and certificate were not in their bundles.

**Cause.** Witnesses belong to each server's heading, which `create` writes afresh. It copies no file that a witness names.

**What would close it.** A rebuild could copy each heading and its files from the bundle of that name beside the root key, as `server add` does from its model,
and ask where there is none. This was not tried.

**Test.** `test_a_rebuild_keeps_the_witnesses_of_the_bundles_beside_its_root_key` is an expected failure.
