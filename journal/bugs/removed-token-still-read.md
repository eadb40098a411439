# A removed token went on reading

**Found by** a model tester, in 0.5.0.

**How it showed.** Root ran `token remove` with a umask of 027. Ten seconds later that token's stream got a new write. Deleting or
spoiling the file withdrew no token either.

**Cause.** The command replaced the file without its mode and owner, and a daemon that could not use the file kept its tokens.

**Fix.** The command keeps both. A daemon that cannot use the file accepts no token until it can. Only its own lack of descriptors
is excused, since callers can cause that.

**Cost.** A slip in an edit ends every desk's streams.

**Test.** `Routes.ATokenReadsOnlyItsChannelsAndOnlyUntilItIsChanged` and `test_a_change_of_tokens_keeps_who_may_read_their_file`.
