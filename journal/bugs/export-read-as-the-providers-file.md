# A rebuild reads the feed's own export with the provider's spellings

**Found by** a model tester, on real processes.

**Promise.** A rebuilt feed holds the records that it was given (docs/operations.md).

**How it showed.** A feed was exported with `kestrel read --all --csv`, and rebuilt from that file and the output of `kestrel schema`. `create` succeeded with no warning.

| The feed was first made with | Before | After |
|---|---|---|
| `--no-value 0` | A volume of 0, which a publisher had written | No value |
| `--trim` | A text with spaces around it | The text without them |
| `--decimal-mark ,`, and the export's columns `dropped_on` and `present` were cut off | A price of 1.250 | 1250.000, in 0.5.0 too |
| Any options | The text `="007"` | `007` |

A last record with the key `Total` and one number was taken for a trailer and left out, with a note.
With `--only-these-options` the price stayed 1.250. A dry run of `load` with the export planned the same changes, except that it refused the price as doubtful.

**Cause.** The schema remembers the options of the first file, and every later draft follows them. `create` knows an export by its column `dropped_on`, but only after it has read it.

**Fix.** An export is known by its header, before it is read. No remembered option applies to it, and the schema keeps them for the provider's next file.
One that was cut down to a provider's columns is asked for its decimal mark.

**Test.** `test_a_rebuild_from_an_export_keeps_every_value`, `Draft.KeepsAProvidersSpellingsForItsFilesAlone` and `Draft.KeepsAnExportedTextThatLooksLikeAFormula`.
