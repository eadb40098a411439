# One standby's view overrules a witness that reads

**Found by** a model tester, before release. One of two witnesses behind a relay lost its signal, and a standby could not reach the other.
Writes were refused, 14 of 14, in 3 of 3 runs. 0.5.0 went on.

**Cause.** A reader outweighed a complaint only within one server's report. Between servers, any complaint won.

**Fix.** For a destination, a witness that any server finds reading outweighs the complaint. An objection to the whole feed still wins.
The tester's case then had 72 of 72 writes acknowledged.

**Test.** `WitnessDoubt.AReaderOutweighsAnotherServersComplaintOnlyForADestination`.
