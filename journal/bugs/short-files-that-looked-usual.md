# Rolls deleted under limits, pages and omissions, and after a cut between rows

**Found by** model testers, on real processes.

**How it showed.** Keys were deleted under `page=1 per_page=54 total_pages=2`, `Found 61, limit 54` and `Omitted: 5` after `Omitted: 1`, and by a file that was cut at a row's end.

**Cause.** Only a hash of the first file's lines was remembered. It had no values, tied no fact to a number's place, and knew nothing of the keys' order.

**Fix.** [A note of the source's files](../roll-memory.md) has all three. Each number is held against its own earlier value and against the keys that have gone.
A missing line break is a doubt unless the file reaches its usual end, and a carriage return alone is half of one.

**Cost.** A whole file is refused if its last three or more unrelated keys expire together, or if it also lacks its last line break and one does.

A number under unknown words that rises by one as one key goes may count that key, or be a serial number. It is refused if it has been steady for three files.
Refusing its first change too was tried and undone, since a model tester's `Run 17` and `Run 18` were refused: `test_a_roll_deletes_one_key_though_its_serial_number_rises_by_one`.
So `test_a_roll_deletes_nothing_that_unknown_words_say_was_one_more_omitted` is a strict expected failure.

**What stays.** Numbered or unsorted keys that are cut off before the source has a history have the bytes of a day on which they expired. Refusing a sorted file that lacks only
its last numbered keys was tried, and refused ordinary whole files in the tests. `test_a_roll_deletes_nothing_if_a_new_sources_numbered_keys_were_cut_between_rows` is a strict expected failure.

**Tests.** `test_roll_exports.py` has 17 whole and 17 short model-written files. Also `test_a_roll_deletes_nothing_that_a_usual_line_says_was_omitted`,
`test_a_roll_deletes_nothing_if_its_file_was_cut_just_before_a_line_break` and `test_a_source_whose_keys_expire_here_and_there_does_not_lose_its_last_ones`.
