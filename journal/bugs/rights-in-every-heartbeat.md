# Every heartbeat carried all the publishers' rights

**Found by** a model tester, who measured 46 MB a second between the servers with 200 publishers of 250 prefixes each.

**Cause.** A heartbeat listed each credential's rights, so that the broadcaster could find what a majority agree on. Every look at the heartbeats also copied them.

**Fix.** A heartbeat carries a digest. A server that lacks that list refuses the heartbeat, and is sent it again whole. So no heartbeat that
counts lacks its list, and the rule for revoking is as it was. Copies share the list.

**Also mended.** A reviewer saw that a heartbeat's times had no bound, though they are added to one another. Each is now brought within reach as it is read.
Refusing it would have cut off a server for its clock alone.

**Cost.** One more call at a start, and when rights change. The broadcaster still compares the lists at every version.

**Tests.** `Heartbeat.CarriesRightsOnlyToAServerThatLacksThem` and `NoTimeInItOverflowsWhenItIsMovedOn`.
