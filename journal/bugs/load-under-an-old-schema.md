# A load that waited through a restore published prices 100 times too high

**Found by** a model tester.

**How it showed.** A file had 25.50, its load exited with 0, and the feed had 2550.00.

**Cause.** The file is read once, into field numbers and scaled integers. The restore brought back a schema with another scale, under which the load spelled them.

**Fix.** Each plan checks that the feed's schema starts with the fields that the file was read under, and remembers the same options.

**Cost.** Such a load fails, and must be run again.

**Test.** `FileThatWasRead.IsNotPlannedUnderAnotherScale`.
