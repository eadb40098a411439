# A terminal blamed its signal as the servers started again

**Found by** `python3 -m audit --scenario keys --scale 0.02 --terminals 3`, in one run on a machine with a load of over 100. An earlier run of that scenario did not show it.

**How it showed.** All servers were killed, and one sent again about 3 s later. At that moment one read on a terminal with no loss was stale with
"the signal is too weak: packet loss is spoiling every report". The cause was `no_signal`, as it should be, and no answer was wrong.

**Likely cause.** A block that the killed sender left unfinished counts as lost for 10 s. `SignalWatch` then sees packets again before their first report is whole.

**Fix.** The second of packets without a report is counted from the end of any silence of over 2 s. Two scripted stops of 3.5 s in the core's rig never showed the fault, so the cause is still only likely.

**Test.** `SignalWatch.DoesNotCallTheFirstPacketsAfterACrashAWeakSignal` gives `SignalWatch` the counts of that cause, and got the audit's message before the fix.
`CallsASignalWeakOnlyIfPacketsGoOnArrivingAfterTheLastBlock` now has packets throughout its 3 s, where it had one at the end.
