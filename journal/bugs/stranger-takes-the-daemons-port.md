# Any local user could take the daemon's port while it was down

**Found by** a model tester, by reading.

**How it showed.** Whoever listened on 127.0.0.1:7800 during a restart could serve false answers to the page, to HTTP clients and to `--daemon`, and was sent their holdings.

**Cause.** The port was the process's own, and no client asked who had it.

**Fix.** The package has a socket unit. systemd takes the port at boot, and the daemon serves a socket that it is passed if that is bound to its address. A command that is given
`--daemon` asks the kernel who has the other end before it sends anything, and trusts the users that the libraries do. On a kernel that names no socket's owner, it cannot check.

**A page that is already open** came from the true daemon, so it can tell. Its scripts include a pass, whose key the daemon derives from a secret in its state folder,
the pass's id and the caller's user. On each WebSocket the page sends only a fresh challenge, and its query and body follow once the proof has come on that same connection.
A proof by a separate request would have left a moment between the check and the upload. Binding the key to the daemon's address was not enough either: a stranger
can hold the page's connection, let the daemon have its port back, and pass the challenge on. The user in the key defeats that. `test_page_stranger.py` has both tests.

**What no program can mend.** A daemon that is started by hand has nobody to hold its port before it starts. A browser that loads the page then gets the same bytes from it as from a stranger who
copies it, since the page too comes from that port, and refusing both leaves no page. Such a daemon needs `--tls-certificate`, or a socket unit of its own.

**Cost.** A request starts a stopped service. Another address must be named in the unit too. `--daemon` refuses another ordinary user's daemon.

**Not tried.** The units passed `systemd-analyze verify`, but were not run under systemd. The test passes the socket as systemd does.

**Tests.** `test_a_daemon_serves_the_port_that_systemd_holds_between_its_runs` and `test_a_command_sends_nothing_to_another_users_port`.
