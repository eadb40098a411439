# A rebuild gave every server one server's uplink

**Found by** a model tester. A server with `uplink = "none"` broadcast after the rebuild.

**Cause.** Every bundle was written from the one file that the command was given.

**Fix.** Each server hands over its own file, with its witnesses' files. Nothing lists which settings may differ, so none can be left off that list.

**Cost.** Every server must run for step 1.

**Test.** `test_each_server_keeps_its_own_settings`.
