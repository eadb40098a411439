# An abandoned roll stayed unfinished though its file was rolled again

**Found by** a model tester, on real processes.

**How it showed.** A roll of prices was killed, and the master file's roll then dropped a key that both listed. The same command succeeded, and totals stayed partial until `--clear`.

**Cause.** A roll knew an abandoned one by a hash of its keys that others had listed first. The master's roll had changed which those were.

**Fix.** A roll's source has a second part, a hash of its keys, columns, series, prefixes and rights. A roll ends an abandoned one that has either part.

**Cost.** The source has 43 bytes in place of 21. The servers compare whole sources, so only the turns now keep two such rolls of different keys from beginning at once.

**Test.** `test_an_abandoned_roll_is_finished_by_its_file_after_another_source_has_dropped_a_key`.
