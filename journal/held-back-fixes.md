# Fixes that were held back until CI passed

The fixes after b167de86 failed CI once, and a08e9353 took them all out. They came back in 5671c01d and 005ba993. These were the causes.

| Test | Cause |
|---|---|
| `Crowd.AgreesWithFullTerminalsOnTheRowsOfLargeReports` | [The crowd's model did not take rows for news](bugs/crowd-takes-rows-for-silence.md). |
| `test_growing_from_three_servers_to_five` | The two new servers passed for voters that had lost their logs. A seed now notes how many servers were listed. |
| `LongBlocks.OpenNoGapOnASlowLink` | [A page went before a quiet channel's overdue block](bugs/page-silences-a-quiet-channel.md). |
| Over 40 sanitized tests with channels | [A channel's skew overflowed](bugs/unread-channel-held-answers-back.md). |
| `test_a_terminal_does_not_blame_its_link_when_the_servers_lose_their_majority` | [A restart of the log was called packet loss](bugs/restart-of-the-log-called-packet-loss.md). |
| `test_old_logs_do_not_go_on_once_a_later_lineage_has_been_heard` | It depended on timing, and [the test was changed](changed-tests-0.6.0.md). |

## Failures that were never traced

One whole run on b167de86's code, which had passed twice, failed six tests at a load average of about 160. They were `test_the_plan_is_within_a_quarter_of_the_bench`,
`test_a_large_portfolio_is_sorted_searched_and_kept`, and under the sanitizers `CloggedLinks.AreFullOnTheMembersPort`, `test_a_watch_that_nearly_fills_the_cache_outlasts_new_rates_and_fields`,
`test_a_group_that_only_monitors_hear_gets_no_write_acknowledged` and `test_a_restore_refuses_writes_until_every_seat_has_had_its_turn`.
The last but one had one handover too many in another loaded run too, and the audit's tour once found no numbered batch.

## Fresh seeds

Of the seeds 40001 to 46000 on b167de86, ten failed.

| Seeds | Cause |
|---|---|
| 40882, 41782, 43751 | [A sender's tag was used again](bugs/seals-of-a-sender-with-a-used-tag.md). Fixed. |
| 42588 | [Whole reports behind a missed one](bugs/whole-reports-behind-a-missed-one.md). Fixed. |
| 44061, 44343 | [The story and the checker](bugs/two-seeds-that-blame-the-terminal.md) |
| 40203, 40303, 45294 | [The cache passed its limit](bugs/reception-passes-the-limit.md). Two are fixed, and the third passes for no traced reason. |
| 44624 | A retried snapshot never ended. It passes since 005ba993, for no traced reason. |
