# Removing the last publisher opened a feed at its next restart

**Found by** a model tester, in the manual, which stated it as a limit.

**How it showed.** On loopback, a server that started with no publisher in its settings let anybody write, the removed
publisher included.

**Cause.** Whether a feed was open depended on the settings that the process had seen, and on nothing committed.

**Fix.** A feed whose roster has ever held a credential is closed. Each server asks for a login once it has loaded that
roster, and the broadcaster refuses a batch without a credential.

**Cost.** A feed that has had a publisher cannot be opened again, but by a rebuild.

**Tests.** `ThreeServers.ARestartWithNoPublisherDoesNotOpenTheFeed`,
`BatchGateTest.AFeedThatHasHadAPublisherTakesNoAnonymousWrite`, and `tests/end_to_end/test_old_views.py`.
