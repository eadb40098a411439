# The newest receipts were dropped, and a committed batch got ERR

**Found by** a model tester, with no fault.

**How it showed.** A publisher whose earlier runs had filled the 32 MiB sent its last 200 batches again. 127 got `ERR`,
while a receipt 60,000 batches older was still served.

**Cause.** At the limit the table halved the publisher's largest series, which is always the live one. And the reply for
a lost receipt began with `ERR`, which tells a publisher that nothing changed.

**Fix.** Each receipt has its place in the order of all. The publisher that holds the most loses its oldest, a 32nd of
its bytes at a time. Taking from the idlest series would need no new field, but of two live series it would empty the one
that was not used last. A repeat whose receipt is gone gets `-COMMITTED`.

**Cost.** 8 bytes a receipt in memory, and a varint in a checkpoint. Log entries are format 4. A program that matched the
word `ERR` in this reply must change. Receipts from 0.3.0 are dated as if each series had come in one run.

**Tests.** `RetryTable.APublishersOldestReceiptsGoFirstWhicheverSeriesHasThem`, and
`SequencerTest.WithoutItsReceiptANumberIsCalledCommittedOnlyIfItWas`.
