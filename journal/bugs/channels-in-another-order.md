# A terminal heard other channels than its file named

**Found by** a model tester, after a rebuild that changed the channels' order. The terminal was live, and its own keys were `not_heard`.

**Cause.** The file's names became numbers when it was read, and nothing compared them with the feed's.

**Fix.** A terminal that chooses its channels gives no answer while one of its numbers has another name on air. It is stale with the cause `other_feed`, and names both.
Following the name to its new number was not built: the lines, and a relay's filter, are by number too.

**Cost.** Its other channels stop as well, until the file is replaced. So does a terminal whose channel was only renamed, which 0.5.0 served rightly.

**Test.** `test_a_terminal_says_that_its_file_has_the_channels_in_another_order` was an expected failure that would have taken a warning. It now demands that no answer is given.
