# A broadcaster handed over to a server that was just as slow

The end-to-end tests found it, by failing now and then on busy cores.

**How it showed.** On an idle feed with its disks in memory, a broadcaster said that its log "commits far more slowly than another's" after five commits of about 0.24 s. Its successor's commits then took 0.22 s.

**The cause.** This was read from the code and the logs, which do not show the other server's figure. A heartbeat gave the time of its server's last few probes, and not when they were made.
A calm server probes every 250 ms, and says nothing of a probe that has yet to end. So when a whole machine became slow, the first server to notice compared its new figure with the others' old ones,
and a sudden slowdown is acted on without the wait of 2 s.

**The fix.** A heartbeat says when its last probe began. The broadcaster hands over only to a server that has begun and finished a probe since this one became the slower, and that is still three times as quick by its last four.
A disk that is really slow waits no longer for that, since its slow spell must last 0.8 s anyway.

**Test.** `FailoverCoreTest.ASlowBroadcasterHandsOverOnlyToAServerThatHasBeenQuickSinceItBecameSlow`.
