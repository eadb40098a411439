# A late beacon brought back a longer cycle

Found by a model tester. A review of changed tests showed that this one had been loosened to one late beacon, and that
its first form failed with a cycle of 100 s.

**Cause.** A beacon counted as late only if its version was also no higher than any heard. A sender's first beacon names
no version, so its predecessor's late ones passed.

**Fix.** Beacons are ordered by the feed clock alone. Of two with the same reading either may be the late one, so the
shorter cycle stands.

**Cost.** A longer cycle takes effect with the first beacon after the next commit.

**Test.** `LateBeacon.DoesNotBringBackALongerCycleWhateverVersionItNames`, in its first form, and
`DoesNotLengthenTheCycleBetweenTwoCommits`.
