# Whole files were refused for a name, a code, a weekday or a section

**Found by** model testers, on real processes. Release 0.3.0 took these files.

**How it showed.** A roll was refused after `New listings: 1, Delistings: 1`, `Prices for Monday: 60`, `Request ID: 20250224XKQT` or `Exported by alice`, and when
a section came or went. So was a last row without a line break that had a smaller number in a middle column.

**Cause.** Any two 1s passed for a page of one, a count was known by the word before it, and the hash of the lines could not tell a section from a title.

**Fix.** With [a note of each line](../roll-memory.md), numbers are paired by their place, and only a line that names a page counts pages. A section may go if the
file's end is there, and come above new keys. The name or code after a label such as `User:` is masked. Only a row's last cell can have been cut.

**Cost.** A section that an exporter left out of the middle of a file, with its title, is taken to have expired. A program that is named after `Generated by` may change unnoticed.

**What stays.** Nothing tells any other new word from `PARTIAL`. `test_a_whole_file_rolls_though_its_title_has_another_unknown_word` is a strict expected failure.

**Tests.** `test_roll_exports.py`, `test_a_whole_file_rolls_though_its_title_names_another_user` and `test_a_whole_file_rolls_though_one_of_its_sections_has_gone`.
