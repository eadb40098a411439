# A removed server's bundle still ran the operators' commands

**Found by** a model tester, in 0.5.0.

**How it showed.** After `server remove`, its bundle took a backup, added a publisher and removed another.

**Cause.** The peer and supervisor ports accepted every certificate of the feed's authority.

**Fix.** Once the servers have changed, each call needs a certificate for the host of a listed server. Two calls stay open: the
supervisors' question, by which servers learn of a change, and the list of members.

**Cost.** Commands need the bundle of a present server. A server that has not heard of a new one refuses it until that has asked.

**Left.** This is open in part. etcd's peer port still accepts the certificate, the supervisors' question can carry a false list
to a server without a quorum, and a server that shared a host with another is not told apart. The machine also holds the signing
key and the seats' secrets. Closing these takes a new authority at each removal, which was not tried. Until then the machine must
be wiped.

**Test.** `test_a_removed_servers_bundle_runs_no_command`. `test_a_removed_servers_certificate_does_not_open_the_logs_port` is an
expected failure.
