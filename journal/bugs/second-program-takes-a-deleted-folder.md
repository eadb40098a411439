# A second program took a program's deleted state folder

**Found by** a model tester, on real processes.

**How it showed.** The folder was deleted, and a second program opened a terminal before the first had made it again. The first said `saving_floor` for as long as the second lived.

**Cause.** Only [a daemon](program-takes-a-deleted-folder.md) could be found without its folder.

**Fix.** A program that runs the terminal also listens on an abstract socket that is named for the folder's path. Its user's other programs attach there, and one that wants its own terminal is refused.
The name includes the mount namespace, since two containers on one network may have different folders at one path.

**What is left.** A `private` terminal listens nowhere, and can still lose its folder in this way. `test_a_private_terminal_keeps_its_deleted_folder` is its expected failure.

**Tests.** `DeletedFolder.StaysWithTheProgramThatRunsItsTerminal` and `test_no_terminal_takes_the_deleted_folder_of_a_program`.
