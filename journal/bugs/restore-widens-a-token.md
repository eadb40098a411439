# A restore from before a split gave a token the channel that it was kept from

**Found by** a model tester.

**How it showed.** A token had only `rest`. After a restore from before `add-channel options O:`, it read every live price of the options.

**Cause.** A token holds names, and the restore gave the keys back to a name that it had.

**Fix.** The daemon notes which channels the feed has had beside each limited token. If one that the token lacked is gone, the token gets 403 until the channel is added again or the token is replaced.
The check follows each answer, so it sees a schema that is no older than the answer's.

A second model tester showed the same in an archive, whose table of channels now keeps any that a restore has undone. Its test is `test_a_restore_gives_a_token_no_channel_that_it_has_undone`.

**Left.** A daemon that never heard the split cannot know of it.

**Test.** `test_a_restore_from_before_a_split_gives_a_token_nothing_that_it_was_kept_from`.
