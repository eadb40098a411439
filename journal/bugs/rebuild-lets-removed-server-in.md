# A rebuild lets a removed server's bundle operate the feed again

**Found by** a model tester, on real processes.

**Promise.** The servers refuse the commands of a bundle whose certificate names none of their hosts (docs/operations.md).

**How it showed.** A fourth server was added to a feed with TLS, and removed, and its bundle was refused. The feed was rebuilt under the same authority, from settings
that had the right three servers but no `servers_revision`. The removed bundle then took a backup and added a publisher. With the revision that
`server list --toml` prints, both were refused.

**Cause.** While the list's revision is 0, servers admit every certificate of their authority. By reading, a feed that is moved by a restore from first bundles does so too.

**Fix.** A rebuild of three or more servers under the old authority begins at revision 1. Checking callers at revision 0 too was tried first,
and refused the restore by which an overlooked server gets back in.

**Cost.** Such a feed's servers and sites are changed by `kestrel server`, and no longer by editing `[[servers]]`.

**Revocation.** A rebuild still forgot [which certificates were revoked](removed-server-still-operated.md). Now `authority.issued` lists each certificate that is made,
and a rebuild revokes them all, with those that the old bundles knew to be revoked.

**Left.** See [the certificates that no list names](rebuild-admits-unlisted-certificates.md).

**Tests.** `test_a_rebuild_with_the_first_servers_lets_no_removed_one_back_in` and `test_a_rebuild_revokes_every_earlier_certificate`.
