# A loss that all servers shared handed the air round

**Found by** a model tester, on real processes.

**How it showed.** With 20% lost before an optional relay, the air changed hands 8 or 9 times in 40 s.

**Cause.** A standby claimed to reach the relay by its probes, which show no loss, though the relay had just lost that server's own air.

**Fix.** Such a server makes no claim for a minute, unless the relay repeats another's air for 10 s. At first one good verdict was enough, and chance gave one: the air still moved 5 times. Each server still tries once a minute, since only the air can show that its own way has been mended.

**Test.** `ARelay.ThatLostThisServersAirIsNoReasonToGiveItTheAirAgain`.
