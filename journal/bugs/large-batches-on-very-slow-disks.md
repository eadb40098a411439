# Large batches on very slow disks leave little acknowledged (open)

**Found by** a model tester, on a busy machine, with and without [the handover of a mute broadcaster](mute-broadcaster.md).

**How it showed.** Every disk took 120 ms more to sync, and six publishers each sent batches of about 1.5 MB. From 0 to 6 were acknowledged in 30 s, and some refusals said that no monitor heard the air.
Nothing was lost. With batches of 600 records, 13 to 38 were acknowledged.

**Cause.** It was not traced. Probably the lease runs out during each long append, so that little airs. No fix was tried.

**Test.** `KnownFault.LargeBatchesThatTheLinkCarriesAreTakenOnVerySlowDisks` is a strict expected failure in the simulation, where half of such batches are acknowledged.
