# One server's settings kept a credential, or revived it

**Found by** a model tester, on real servers.

| How it showed | Cause |
|---|---|
| A credential was deleted on all three servers, but one failed to reread its file. The credential still wrote through that one, and the status looked as after a revocation. | It was revoked only if no server that was heard listed it. |
| A credential was put back and revoked again while one server was paused. When that resumed, the credential was good again. | One server's word was enough to put it back, and its word was old. |

**Fix.** Every change to the roster takes a majority: to admit, to revoke, to put back and to change rights. The word that puts a credential back names the revocation that it undoes.

**What failed on the way.** The first fix wanted that word from a majority. A server that had never omitted the credential could not give it, so another model
tester could not undo a mistake as the manual says, in 3 of 3 runs.

**Cost.** Putting a credential back takes a majority that lists it, where one server was enough.

**Tests.** `ThreeServers.AServerThatNeverOmittedACredentialCountsWhenItIsPutBack`, `ThreeServers.OneServerThatStillListsACredentialDoesNotKeepIt` and `ThreeServers.AServerThatMissedAPuttingBackCannotUndoTheNextRevocation`.
