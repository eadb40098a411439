# A terminal blamed its signal as the servers started again (open)

**Found by** `python3 -m audit --scenario keys --scale 0.02 --terminals 3`, in one run on a machine with a load of over 100. An earlier run of that scenario did not show it.

**How it showed.** All servers were killed, and one sent again about 3 s later. At that moment one read on a terminal with no loss was stale with
"the signal is too weak: packet loss is spoiling every report". The cause was `no_signal`, as it should be, and no answer was wrong.

**Likely cause.** A block that the killed sender left unfinished counts as lost for 10 s. `SignalWatch` then sees packets again before their first report is whole.

**What was tried.** Two scripted stops of 3.5 s in the core's rig did not show it. No fix was tried, and the audit's check is unchanged.

**Test.** `SignalWatch.DoesNotCallTheFirstPacketsAfterACrashAWeakSignal` is an expected failure. It gives `SignalWatch` the counts of that likely cause, and gets the audit's message.
A fix would count its second of packets without a report from the end of a silence. `CallsASignalWeakOnlyIfPacketsGoOnArrivingAfterTheLastBlock` would then need packets throughout its 3 s.
