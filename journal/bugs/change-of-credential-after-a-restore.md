# After a restore, a change of credential locked its publisher out

**Found by** a model tester. It came with [the fix for a server that joined late](restore-missed-a-credential.md#a-server-that-joined-late).

**How it showed.** A restored feed ran with one server away. A publisher's credential was changed by SIGHUP, and the broadcaster crashed halfway. Or it was changed
while all were stopped, even after every server had been back. The new secret was then revoked as a stranger, and the old one because nobody listed it.

**Cause.** Only the broadcaster's memory said which servers had been held to the restore. Each new broadcaster judged them all again, until one had heard every server.

**Fix.** The names are committed, in the entry that revokes their strangers, so each server is judged once. `PublisherAccess` owns the rule.

- A credential is no stranger if most of the judged servers in touch list it. That covers a change in a stop after which the late server starts too.
- The restored server counts as judged, since the restore put all that it listed in the roster. So the new credential that `restore` asks for can be given before the start.
- A SIGHUP puts a stranger back even if it came just before the revocation did.

**What was weighed.** To let any one judged server vouch would revive a credential if that server went back to old settings before the late one returned. To accept a
stranger once every server lists it would revive one that two servers listed all along, as soon as the third was rebuilt from an old bundle.

**What is left.** If the late server is the first to have a new credential, or one of too few, and the rest get it by restarts, it stays revoked. The servers then see just what they see when old
settings return to each in turn, and to revive a credential is the worse mistake. `RestoredServers.AcceptWhatAllAreGivenByRestartsThatBeginWithTheLateOne` is its expected failure.

**Cost.** Control 5, which no release has written, now carries names. Old settings that are put on the restored server after the restore, or on most judged servers in touch, count as
the operator's additions, if neither the backup nor the restored disk knew the credential and no server has brought it yet.

**Tests.** `test_a_change_of_credential_after_a_restore_outlasts_the_broadcaster`, `test_a_credential_is_changed_in_a_stop_after_a_restore` and
`test_a_credential_is_changed_between_a_restore_and_the_start` each failed without the fix. `RestoredServers` has the orders of events.

## The restored server failed at the start

**Found by** a model tester, on five real servers, in 12 of 18 tries.

**How it showed.** Every bundle was given a new credential between the restore and the start. The restored server was killed or paused once the others had its checkpoint, and before the
first version. The credential was revoked, and SIGHUP did not put it back.

**Cause.** Only judged servers in touch could vouch, and before the first version the restored server is the only judged one.

**Fix.** If none is in touch, what the broadcaster last heard from them counts, unless that heartbeat's lineage is not of this log. The verdict is then the one that it would have reached a moment
earlier, and nothing that has been revoked is reconsidered.

**What was weighed.** To let the restored server vouch at its return would revive a credential if it came back rebuilt from an old bundle. To make no version without it would stop a feed that has a quorum.

**What is left.** A broadcaster that has not heard the restored server since its own start sees only what old settings on the others would show, and revokes the credential.
`RestoredServers.AcceptWhatAllAreGivenThoughTheBroadcasterNeverHeardTheRestoredOne` is the expected failure.

**Cost.** None in formats or speed.

**Test.** `test_a_new_credential_outlasts_a_crash_of_the_restored_server_at_the_start` failed without the fix. It races the first version, so `RestoredServers` has the fixed orders.
