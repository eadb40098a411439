# The standbys' probes took a second of the air past the link's rate

**Found by** a model tester, in seeds 1898, 2027, 2585, 2809, 3161 and 3495 of 0.5.0. The excess was up to 0.3% when the check fired.

**Cause.** The broadcaster left room for every server's probes only when it sent one itself. Standbys learn later that the asking has ended. They also rest for three
quarters of each round, counted from when each was first asked, so they still probed when the broadcaster had begun to rest.

**Fix.** It leaves room at the quick pace, with no rest, for as long as any server's heartbeat says that it is asked.

**What failed on the way.** Leaving room while any heartbeat said so, but with the broadcaster's own rests, left five of the six seeds failing. All six pass now, though any change to the air also changes what a seed meets.

**Cost,** by calculation. While a doubt about the uplink lasts beyond the first round, four times as much air is left free for probes: up to 0.8% of 40 Mbit/s, and a tenth of a link below 3 Mbit/s with five servers.

**Test.** `TransmitterTest.LeavesRoomAtTheQuickPaceWhileAnyOtherServerMayProbeSo`.
