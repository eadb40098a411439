# A rebuild admitted every certificate that its own list lacked

**Found by** a model tester, on real processes.

**Promise.** A rebuild revokes the old bundles' certificates (docs/operations.md).

**How it showed.** After a second rebuild with the root key in offline storage, the first rebuild's bundles took a backup, even one that had been removed.
After the rebuild of a feed that 0.5.0 had created, so did all its bundles.

**Cause.** A rebuild revoked the serials in the `authority.issued` beside its root key. Release 0.5.0 wrote no such file, and each rebuild makes another
copy of the authority, with a file of its own. So no list can be whole.

**Fix.** Serials now rise. Each begins with the time of its issue, or follows the highest that its issuer knows. A rebuild revokes all below its own by one bound,
which also covers the random serials of earlier releases, and travels like any other revocation. `is_revoked` is the one judge. A rebuild also writes its
certificates back beside the root key, and revokes those of the bundles there by name.

A new authority for each rebuild would need no bound. But publishers would then need a new file, or the servers a second certificate, so it was not tried.

**Cost.** After a rebuild the servers refuse what `kestrel certify` of an earlier release makes. If the rebuild's clock was ahead, they also refuse what a copy of
the authority makes until that time, unless it has the rebuild's `authority.issued`. Such a server says that its certificate is revoked. Serials of other issuers are exempt,
but for one that happens to have exactly 120 bits.

**Left.** etcd takes only single serials, so its peer port stays open to a certificate that no file beside the root key names, from that certificate's own host.
The bound also misses an unlisted certificate whose issuer's clock was ahead of the rebuild's.

**Tests.** `test_a_second_rebuild_revokes_the_certificates_of_the_first` and `test_a_rebuild_revokes_the_bundles_beside_an_authority_with_no_list` fail without the fix.
The `Serials` tests cover the clocks. `test_a_rebuild_closes_the_logs_port_to_a_certificate_that_nothing_lists` is an expected failure.
