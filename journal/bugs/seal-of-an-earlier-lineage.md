# A lost seal was not mended after a restore

**Found by** a model tester, in seeds 1033, 1558, 2207 and 2310 of 0.5.0, which reported a batch as acknowledged before it had aired.

**Cause.** `SealFlow` knew a seal by its sender's tag and its number. A sender of a later lineage can have both of an earlier one's, so the sum that would have
mended a lost seal was thrown away. The acknowledgements were right. A terminal would see a short gap, after about one restore in 256.

**Fix.** It forgets which seals it has had when a true seal names a later lineage. That costs nothing.

**Test.** `Seals.AreMendedThoughAnEarlierLineageUsedTheirTagAndNumbers`.
