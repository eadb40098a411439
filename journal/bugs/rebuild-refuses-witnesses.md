# The manual's rebuild is refused on a feed with witnesses

**Found by** a model tester, on real processes of 0.5.0.

**Promise.** "For `feed.toml`, take the part of a server's `server.toml` below" its heading (docs/operations.md).

**How it showed.** That part has a `[[witnesses]]` section. `create` said "witnesses: no such setting", in 3 of 3 runs. Without the section it passed,
and the new bundles then have no witnesses.

**Cause**, from reading the code. `parse_feed_settings` (src/server/settings/server_config.cpp) does not allow the section.

**Fix.** A feed's settings may have the section, and each bundle gets it. The files that it names are not copied.

**Test.** `test_a_rebuild_takes_settings_that_name_a_witness`.
