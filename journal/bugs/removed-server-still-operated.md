# A removed server's bundle still ran the operators' commands

**Found by** a model tester, in 0.5.0.

**How it showed.** After `server remove`, its bundle took a backup, added a publisher and removed another.

**Cause.** The peer and supervisor ports accepted every certificate of the feed's authority.

**Fix.** Once the servers have changed, each call needs a certificate for the host of a listed server. Two calls stay open: the
supervisors' question, by which servers learn of a change, and the list of members.

**Cost.** Commands need the bundle of a present server. A server that has not heard of a new one refuses it until that has asked.

**Revocation.** That left etcd's peer port open, let the supervisors' question carry a false list, and did not tell apart two servers of one host.
So each voter notes its certificate's serial number in the log, and every disk keeps a copy, which outlasts a restore. A certificate that no listed
server has voted with is refused on both gRPC ports, and goes into the revocation list that etcd reads at each handshake, about 2 s after its member
has gone. Its question is answered with the list and with who writes, and its own list is ignored. At first a server that was added again under the same name and host
revived the old certificate, as a model tester found. So each revocation is noted too.

**Later gaps.** A certificate is now noted when it is issued, and a move revokes the old one. A revocation closes the member's connections, and a server with an empty disk takes the
voters' revocations before it joins. A model tester found that `survive` and the way back from a restore forgot them all. So they hold under any list, are kept outside the log's folder, and travel in backups.

**The list.** Until 0.7.0 a removed certificate could still list the servers, since that was how its server learnt of the removal. It is now told only that it is revoked, and whether
its list is out of date, on which its server ends. A command that has revoked its own certificate takes those refusals as the sign that its change has been stored.

**Left.** A certificate that was removed under 0.5.0 is known by its host alone, and so opens etcd's port.
The machine also holds the signing key and the seats' secrets, so it must be wiped.

**Tests.** `test_a_removed_servers_bundle_runs_no_command`, `test_a_removed_servers_certificate_does_not_open_the_logs_port`, `test_a_removed_server_is_told_apart_from_another_on_its_host`,
`test_the_certificate_of_a_server_that_never_voted_is_revoked_too` and `test_revocations.py`.
