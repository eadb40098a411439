# `create` forgot the options for columns that its file lacked

**Found by** a model tester, on real processes.

**How it showed.** A drafted `last=0.00` was lost, and a later load published untraded instruments at 0.00.

**Cause.** The schema kept only the options that suited that one file.

**Fix.** It keeps what cells mean for every column, and the drafted layout unless the file has one of its own.

**Cost.** None.

**Test.** `Draft.RemembersTheOptionsForColumnsThatTheFirstFileLacks`.
