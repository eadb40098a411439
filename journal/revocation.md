# Revoking a publisher

Superseded by [publishers live in the log](publishers-in-the-log.md).

**The problem.** Removing a publisher and sending SIGHUP logged success and changed nothing. Rereading the file
mends that on one server. It does not mend a server that was down meanwhile, or a restore onto old bundles, and the
removed publisher's prices went on passing as live.

| Who decides that a credential is revoked | |
|---|---|
| Each server's file | Kept as the first check, but an old file brings the credential back. |
| The broadcaster commits its own file | An old bundle that takes over would revoke every newer credential. |
| A `revoke` command | The file is how credentials are given, so people would still edit it and believe it done. |
| **Committed when a majority lists it, and revoked when a majority is heard and none lists it** | Chosen. The two majorities overlap, so some server really dropped it. |

The feed does not know who wrote which value. So a removed publisher is named in every answer until the operator says
that its values are gone. That reuses the list of silent publishers, which terminals in the field already show.

No state can tell a restore of a revocation that is later than both the backup and the bundle. Asking for the good
publishers at every restore would be airtight, but would stop the usual restore, on a server whose own settings are
current. So it asks when the disk is older than the backup, and always prints who stays good. A copy of a whole
server, later than the backup and earlier than the revocation, was the case that only that printed line guarded, so
[now it always asks](bugs/033-restore-revives-credential.md).
