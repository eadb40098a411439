# An unspent permit hid the loss of two disks

**Found by** a model tester, on 0.5.0.

**How it showed.** A new or restored feed went on without s3, which kept its permit. The other two took writes and lost their disks.
When all three started, the feed went back to its first state by itself and said that it was healthy. 20 of 20 acknowledged writes were gone.

**Cause.** A restore may reach one server only, so no empty disk beside a permit counted as a lost one.

**Fix.** A permit names the servers that were given it. It begins no log if a majority of the servers, with one of those among them, can show neither
that permit nor a promise from its first seed. The feed then asks for `kestrel recover`. Counting only the named servers would not do, since one that had no permit may have joined one that had.

**Cost.** The permit has format 2. A first start with most `data` folders missing now needs a recovery.

**A lent permit.** A restore may reach only one server, which may let another seed from its permit and then never join. The first fix missed that. Once a holder of the permit
has promised a first generation, every server now counts as named. Holders promise last, so a seed that is cut short leaves no such trace before the others can show theirs.
A permit is therefore not used while no disk that holds it takes writes. The model has no lending, so only
`DiskRule.APermitFromWhichAnotherServerSeededDoesNotHideADoubleLoss` and `DiskRule.APermitIsNotLentByADiskThatCouldNotNoteIt` check this.

**Tests.** `DiskRule.APermitBeginsNoLogThatAMajorityMayHaveBegunAndLost`, `test_an_unspent_permit_does_not_hide_the_loss_of_two_disks`, and `TRUST_PERMIT` in `supervisors.pml`.
