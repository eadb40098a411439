# End-to-end tests that failed by chance

**Found by** whole runs of the tests, and then by running them with twice the usual workers on busy cores. No release behaved wrongly in them, but one failure refuses a whole change.

| Test | How it showed | Cause | Change |
|---|---|---|---|
| `test_a_bundle_makes_its_move_only_once_and_only_from_its_own_address` | The restarted server could not listen on its etcd member's port. | The rig's power cut waited for the server, but not for its member, whose last threads still held the port. | A power cut of a server or of a feed waits for the whole process group. A server's `kill` still does not, so restarts go on meeting a dying member. |
| `test_an_upgraded_feeds_names_go_on_upwards_and_never_start_again` | It waited 120 s for a handover. That repeated once in 29 runs with four workers on three cores. | In the repeat, the named server took over, and handed on within a second for slow commits. The test ignored the command's result, and never asked again. | `Feed.hand_to` asks until the server broadcasts. |
| `test_a_live_feed_is_split_through_a_takeover_and_restored_with_its_channels` | The broadcaster's status listed no channel. | The test found the broadcaster with one request and read its status with another, and a handover for one slow commit came between them. | `Feed.broadcaster_status` gives the status that named the role. Five other files read such figures in the same way. |
| `test_two_of_three_go_on_though_one_was_paused_when_the_third_died` | This expected failure did not fail as expected. | By the logs, another server took over during the wait of 30 s, so the test killed a standby. | It finds the broadcaster just before the kill. |
| `test_bundles_take_their_places_though_all_the_other_servers_have_moved` | As the first | As the first | As the first |
| `test_short_cash_is_owed_and_a_count_on_a_short_row_is_not_ignored` | The total was never confirmed. | By the daemon's log, the feed was stale for half a second just then, and the button is off while it is. | The page's helper clicks until one click has landed. |
| `test_a_restore_is_refused_while_a_majority_that_could_go_on_is_off` | A read got `TRYAGAIN`. | Commits took up to 2.7 s, and the air changed hands. | It asks again, as the manual tells clients to. |
| `test_a_server_that_is_lost_beside_a_move_needs_no_operator` | At one instant a server said that it had no quorum. | Commits took up to 1.7 s. | None. A wait for the quorum was tried, and taken back because a second reader found that it would pass a short stop. |

The last four, and the expected failure, came in one run of 1,325 tests with 14 workers on 8 cores, while the host withheld up to 28% of the time.

A model reader found the changed tests as strict as before. A second such run was stopped after 355 tests, of which two had failed: `kestrel members` found no quorum at one instant, and a rotation waited too long for its folder's lock. Those two tests are unchanged.

The needless handovers were [a fault of the product](handover-on-an-old-commit-time.md).

`test_a_pinned_answer_outlasts_a_short_suspension_and_states_its_age` once printed nothing. That did not recur in 120 runs with ten workers on three cores, and its cause is not known. It now shows the command's error.
