# A terminal blamed its signal as the servers started again

**Found by** `python3 -m audit --scenario keys --scale 0.02 --terminals 3`, in one run on a machine with a load of over 100. An earlier run of that scenario did not show it.

**How it showed.** All servers were killed, and one sent again about 3 s later. At that moment one read on a terminal with no loss was stale with
"the signal is too weak: packet loss is spoiling every report". The cause was `no_signal`, as it should be, and no answer was wrong.

**Likely cause.** A block that the killed sender left unfinished counts as lost for 10 s. `SignalWatch` then sees packets again before their first report is whole.

**On the way.** Two scripted stops of 3.5 s in the core's rig did not show it.

**Fix.** `SignalWatch` counts its second of packets without a report from the end of any silence of over 2 s. So a weak signal that follows a fade is named up to a second later.

**Test.** `SignalWatch.DoesNotCallTheFirstPacketsAfterACrashAWeakSignal` gives it the counts of that likely cause. `CallsASignalWeakOnlyIfPacketsGoOnArrivingAfterTheLastBlock`
gave it one packet after 3 s, which is just such a restart, and now gives it packets throughout.
