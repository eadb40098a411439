# A restore withdrew too many of a follower's trades, or none

**Found by** two model testers.

| How it showed | Cause |
|---|---|
| A follower of a quiet tape kept three trades that a restore had taken back. | It looked for a fork only when an entry of a later lineage came. |
| After a start of all servers, a restore withdrew 503 trades where it took 3. | The follower knew only its last lineage, which the backup lacked. |
| A follower that had lost 130 entries was told of 60 withdrawn, where it had 20 of them. | It counted numbers, and not the entries that it had given. |
| `kestrel tape` told of a loss before its first entry, in 66 of 1,392 runs. | One watch fixed the start, and a later one gave the entries. |

**Fix.** [A position remembers its holes and lineages](../tape-positions.md), and a follower compares histories whenever the terminal's lineage changes.

**Test.** `TapeFollower.*`, and `test_a_saved_position_is_told_exactly_what_a_restore_took_after_a_loss_and_a_restart`.
