# Some settings were ignored without a word

**Found by** a model tester of the manual.

**How it showed.** SIGHUP neither applied nor named a change of `uplink`, `terminals_on_group` or the witnesses. A cap for a misspelt channel did nothing.

**Cause.** The list of settings that need a restart lacked those three. Only `create` and `plan` checked the names of channels.

**Fix.** The list has them, with the contents of a witness's files. A cap or a kind of terminal that names no channel makes the feed unhealthy. It does not stop a
server, since a restore can take a channel away, and a cap may be set just before its channel is added.

**Cost.** None is known.

**Test.** `test_sighup_names_what_it_cannot_apply`.
