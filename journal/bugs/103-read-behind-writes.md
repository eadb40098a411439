# A legal read got ERR behind pipelined writes

**Found by** a model tester, with no fault.

**How it showed.** `EXISTS` of 1,500 large records, behind 150 writes, was told to split its batch.

**Cause.** A read may follow writes through the log if earlier reads suggest that it is small. A wrong guess met the 4 MiB
limit on what a batch reads.

**Fix.** Only a read of at most 128 keys goes that way, which fits whatever the records hold. Reading from the store after
the refusal would be wrong, since later writes of the connection may have committed by then.

**Cost.** A read of more keys waits for the replies to the writes before it.

**Test.** `Publishing.AReadThatMightBeTooLargeForABatchStaysOutOfTheStream`.
