# A search at a named time lacked a field that its version had

**Found by** a model tester, who paused the daemon while a field was added and the time passed.

**Cause.** A search chose its fields again at a new schema only until its pin had a version, and both came at once.

**Fix.** It follows the schema until its sieve is pinned. Reading the code showed a second fault there: a search whose channel had yet to reach the pin's version still
called its earlier records in hand. It now drops that claim as soon as the pin has a version.

**Test.** `SnapshotSearch.HasAFieldThatCameTogetherWithItsVersion`.
