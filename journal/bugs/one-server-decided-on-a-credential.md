# One server's settings kept a credential, or revived it

**Found by** a model tester, on real servers.

| How it showed | Cause |
|---|---|
| A credential was deleted on all three servers, but one failed to reread its file. The credential still wrote through that one, and the status looked as after a revocation. | It was revoked only if no server that was heard listed it. |
| A credential was put back and revoked again while one server was paused. When that resumed, the credential was good again. | One server's word was enough to put it back, and its word was old. |

**Fix.** Every change to the roster takes a majority: to admit, to revoke, to put back and to change rights. The majority that revoked a credential shares a server with
any that puts it back, so somebody must have added it since.

**Cost.** Putting a credential back takes SIGHUP on a majority of the servers, not on one.

**Tests.** `ThreeServers.OneServerThatStillListsACredentialDoesNotKeepIt` and `ThreeServers.AServerThatMissedAPuttingBackCannotUndoTheNextRevocation`.
