# A relative state folder moved with the working directory

Found by a model tester. After `chdir`, a terminal made a new state folder and unlocked its real one, whose floor stopped
advancing.

**Cause.** `StateFolder` kept the path as it was given, and makes a folder again if it finds none there.

**Fix.** It makes the path absolute as it opens. That costs nothing.

**Test.** `test_python_interruptions.py::test_a_relative_state_folder_stays_where_it_was_opened`.
