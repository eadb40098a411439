# A credential that the broadcaster never listed was never revoked

**Found by** a model tester, on real processes.

**How it showed.** The broadcaster missed the SIGHUP that added a publisher, which then worked through the standbys. After
its removal, a standby that came back with old settings let it write, and no answer named it as silent.

**Cause.** The roster took a credential only from the broadcaster's own settings, and can revoke only what it holds.

**Fix.** Heartbeats name each credential's publisher, so the roster takes whatever a majority list. A credential that the
roster lacks may not write. Entering one that a minority list was the other way, but a short absence of that one server
would then revoke a credential that the operator was still handing out.

**Cost.** A new publisher is refused for now until a majority of the servers list it.

**Tests.** `ThreeServers.ACredentialThatTheBroadcasterNeverListedIsRevokedToo`, and
`BatchGateTest.OnlyACredentialThatTheRosterHoldsGoodMayWrite`.
