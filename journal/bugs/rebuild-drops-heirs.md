# A rebuild dropped the heirs, and a load then undid acknowledged prices

**Found by** a model tester. `kestrel publisher list` no longer showed them, and the next load of the morning's file put a streamed price back.

**Cause.** The publishers went through the text of settings, which had no place for heirs.

**Fix.** The successor begins with the committed state itself, less what tells one history from another. The text, which a rebuild from a file
still needs, has the heirs too. Both name every member in a binding, so a new one stops the build until somebody has decided its fate.

**Tests.** `Successor.HasEveryPartOfTheCommittedState` and `test_a_rebuild_from_a_file_keeps_the_heirs`.
