# A report that a successor completed did not count as sent

**Found by** the simulation, in seed 6001632: an answer at version 144 after all of report 145 had come. It lasted until the next block, and was a true version.

**Cause.** The broadcaster died after it had announced the first rows of the report's last section. Its successor sent that section whole, from the same offset.
The receiver took this for a repeat of the part that it was waiting for, and so never noted that the version had ended.

**Fix.** Parts whose bytes have come are settled before a new part is compared with them.

**Test.** `KnownFault.AReportCountsAsSentOnceASuccessorHasSentWhatItsSenderBegan`.
