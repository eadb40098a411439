# An outdated or damaged file stood for the present one

**Found by** model testers (`parcels` 8 and 15, `field-0.7` 9 to 11, `two-days` 13).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A file of over a third of the quota was never replaced. | The name's old file could not be deleted to make room. | It goes if nothing else makes the room. | `Inboxes.KeepsAWaitingReleaseButNoOutdatedFileWhenRoomIsShort` |
| A file that was signed again never aired. | The sender read its files once. | It looks at the manifests every 2 s. | `test_a_running_sender_takes_up_a_new_signing` |
| A trial feed's signings hid the real feed's files. | The times were kept without their feed. | They name it. | `Inboxes.ForgetsTheSigningsOfAnotherFeed` |
| A damaged file stayed `whole`. | A failed check told the inbox nothing. | It is received again. | `Inboxes.GetsAFileAgainThatIsFoundChanged` |
| A lower quota deleted the release. | A start let every file go. | Only plain files go. | `Inboxes.KeepsTheReleaseUnderALowerQuota` |

A release may now take the room of any plain file. An abandoned file still keeps earlier plain ones out, as `Inboxes.LetsAnAbandonedFileKeepNoOtherOut` shows.
