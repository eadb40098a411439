# The advice for a changed trailer deleted another source's records

A model tester found this. When a named source changed its disclaimer, the refusal said to give `--take-over`. That also takes the
series that listed most of the file's keys, and so deleted 150 instruments of a master file.

The cause was one option with two jobs. `--new-ending` now moves only the roll's own keys to an id with the new trailer. Letting
`--trust-file` do so was rejected, since one file without its trailer would then end the guard for good. The note on keys that others listed
now says that `--take-over` deletes. The cost is one more option.

Test: `test_a_new_ending_takes_no_other_sources_keys`.
