# A terminal whose state folder was deleted never answered again

Found by a model tester. Within 4 s every read waited with `saving_floor`, for good.

**Cause.** The folder was made and locked only at the start.

**Fix.** Before each save, the terminal checks that the folder is still the one that it locked, and otherwise makes and
locks it again. If another terminal has taken the path meanwhile, answers stay held back with a warning, since two must
not share a floor. The daemon writes its address there again.

**Cost.** Two `stat` calls for each save.

**Test.** `SavedFloor.IsSavedAgainOnceItsFolderHasBeenDeleted` and `test_state_folder.py`.
