# `inspect` leaves out a channel that was added

**Found by** a model tester, in 0.5.0.

**How it showed.** After `add-channel` it reported 1 record of 100, with the terminal file that `create` wrote.

**Cause.** `survey_live` takes its channels from that file, and never from the air.

**Fix.** As a terminal does, it joins the channels that the schema on the air names, unless the file or `--channels` chooses some.

**Cost.** Such a channel is measured from when the schema has been heard.

**Test.** `test_inspect_finds_a_channel_that_its_file_does_not_name`.
