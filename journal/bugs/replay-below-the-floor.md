# A new lineage's replay voided a terminal's floor

**Found by** a model tester, by reading. Nobody has seen a wrong answer from it.

**How it showed.** In a unit test, a terminal with a slow clock on a link as late restarted along with all the servers. It called itself live at a version
50 below one that it had returned, while the new lineage aired its ancestor's last reports again. A snapshot began there, and aborted for want of old values.

**The cause.** Any higher lineage passed the floor, although these versions are of the history that the floor guards.

**The fix.** A terminal answers from no version below the last that the lineage has inherited. It costs the time of that replay.

**The test.** `Lineage.ItsReplayOfInheritedVersionsTakesNoTerminalBackBelowItsFloor`.
