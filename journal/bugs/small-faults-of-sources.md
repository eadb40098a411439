# Four commands for sources and exports failed

**Found by** model testers. The last was a lead from reading the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A source whose text is no TOML stopped `source list`, `source draft` and corrections. | Each parsed every source. | It is listed as `invalid`, and otherwise passed over. | `test_a_source_that_is_no_toml_stops_no_other` |
| A title with `28 de febrero de 2025` was refused in March. | `de` ended the date. | It links a date that has a month's name. Such a source must be drafted once more. | `LinePattern.IsProposedForALine` |
| `create` and `load` refused an export. | No field is called `present` or `key`. | Both are understood, and a row that is not present is refused. | `Draft.ReadsAnExportAsItWasWritten` |
| An interrupted `retire` or `purge` could not be ended after a `rename`. | Its kind came from the source's name. | It comes from the number. | `test_an_interrupted_retirement_is_ended_under_the_sources_new_name` |
