# Six faults around the first fixes to new histories

**Found by** a model tester. The first three came with those fixes, and were in no release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Doing what a refusal of `survive` said encrypted a feed that was only prepared, for good. | It asked for `--seats`, and did not say what that does. | It says so, and names `--clear-air`. | `test_a_state_that_missed_a_change_of_seats_gives_nobody_the_air` |
| A restore told the operator to leave out `--seats`, with no warning of clear air. | The warning was lost in a rewrite. | It is back, with advice to give `--root`. | `test_a_restore_with_an_old_root_key_encrypts_on_the_operators_word_and_marks_it` |
| `seats prepare` failed after it had marked `root.key`, so a later restore encrypted the feed. | It could not mark another feed's file beside the bundle. | It says so, and goes on. | `test_another_feeds_root_key_beside_the_bundle_does_not_stop_a_preparation` |
| A restore onto first bundles that had started revived rights that the backup knew to be withdrawn. | The clock gave their first table of publishers the later lineage. | If the later lineage has the lower revision, a publisher gets only what both allow. | `RestoredPublishers.GainNoRightFromAnOlderDiskThatHasStartedSince` |
| A rebuild opened a feed on loopback to anybody. | Its settings lacked the publishers, and nothing checked. | It is refused if credentials lie beside `root.key`. | `test_a_rebuild_without_the_publishers_does_not_open_the_feed` |
| `reunite` could not be repeated if the survivor died with it. | Others could save the order before the survivor. | It waits for the survivor's disk first. | `test_a_reunion_is_run_again_for_a_server_that_missed_its_order` kills the survivor too, but does not force this race. |

**Cost.** A restore onto such bundles also takes back rights that were widened before the backup. `reunite` stops the feed for
one more restart of a server, which we did not time.

**Left.** `--seats` without `--clear-air` still encrypts a stopped feed that was only prepared, since no disk can show that it has
missed nothing. A restore onto first bundles still revokes the publishers that were added later, and names them. A rebuild cannot
know of publishers whose credentials are kept elsewhere.
