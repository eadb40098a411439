# A release that was refused for its time replaced its correction

**Found by** a model tester. A manifest was signed 25 s ahead and refused, and the operator sent another package. Once that time had come, the first command was run again, and its package was offered.

**Cause.** The feed kept nothing of a refusal, and by its time the refused signing was the later one.

**Fix.** The sender notes the refused signing among the withdrawn releases. The next offer for the same machines withdraws it.
Withdrawing it at once was rejected, since a signer that is a moment ahead succeeds at its second try. Withdrawing the package until that time would have refused its right signing too.

**Cost.** One version of the schema, and one of the 16 places for withdrawn releases.

**Left.** A signing from a fast clock that is first sent after its time cannot be told from a right one.

**Tests.** `Offers.RefuseAFastSigningThatTheOperatorHasSinceReplaced` and `test_a_signing_that_was_refused_for_its_time_is_withdrawn_by_its_correction`.

**Several packages.** A model tester found that only the first package of a command was noted, so the other architecture's still replaced its correction. All are noted now, as `test_every_package_of_a_refused_command_is_noted_as_refused` shows.
