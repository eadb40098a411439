# A load amid a roll's parts leaves two files mixed

A model tester found this. A correction with the same keys and columns was loaded while a roll went in parts. Both ended with
status 0, and the feed kept about 17,700 records of one file and 2,300 of the other, with no mark.

Only a load's first batch took the turn, so a later rival found it free. A turn stood for one set of keys and columns, so a correction of a few
rows met none, and a second roll cleared the first one's mark without waiting.
Another model tester found that two rolls which started together could leave keys in no series, because the loser compared amid the
winner's parts.

Every batch now takes the load's turns, so the servers refuse it if another load has come between. A turn stands for a column in a namespace of
keys, and all rolls share one more. Its count is odd while a load has more to send, and others wait for as long as it moves.

| Choice | Why not otherwise |
|---|---|
| A turn for each column and namespace | With one for the whole feed, a file of currencies would wait minutes for the roll of equities. Turns by key would all belong to any large file. |
| A load that is overtaken in parts stops, and keeps its mark | If it compared again, a roll that had stood still since yesterday would overwrite today's file with status 0. |
| Others wait 7 s for a load that stands still | A loader needs 5 s to leave a paused server. The wait decides only who goes on, since the servers refuse the loser. |
| A second comparison holds the turns | Small loads that come often would otherwise outdate every comparison of a large one. |

The cost: the first load after an abandoned one waits 7 s. Rolls of unrelated sources wait for each other, and so do loads whose keys have no
namespace and whose columns overlap, or whose turns coincide among the 255.

Tests: `test_a_load_amid_a_rolls_parts_leaves_one_files_values`, `test_a_roll_that_stood_still_undoes_no_later_correction`,
`test_a_load_waits_for_a_roll_that_is_moving` and `test_a_load_whose_comparison_was_outdated_holds_its_turns_for_the_next`.
