# Trailers and remarks in other forms still overwrote a listed record

**Found by** a model tester, on real processes.

**How it showed.** With `TRL`, `END`, `T` or `AVG` listed, a last row such as `TRL,31,,`, `TRL,000030,,`, `END,OF FILE,,`, `T,20,,` or
`AVG,,12.5,700` became that key's record, with status 0. So did `# Most active,KEY,1.5,88000`, with the key in the second column.

**Cause.** A row was a record unless its first cell had a known label and another had the exact count. Nothing looked at the other rows'
values, or at the record.

**Fix.** `odd_rows.cpp` holds the last rows against the rows above and against the record that each would overwrite, which is the feed's or
an earlier row's. Two signs refuse the file. A row that keeps one of the record's
names is that record's. A column holds names if its words tell the rows apart and sampled rows leave the feed's as they are. No word was
added to any list. A first cell that starts with `# ` or `//` is now doubted as one that ends with a colon is.

**What failed on the way.** The first form counted a sign for each number that equalled the count of rows, and for a name such as `Firm 31`.
It refused 158 of 5,760 readings of ordinary files, and 38 of 6,480 of excerpts of the real files, such as 100 rows with a round lot of 100.
Now a count needs a row of few cells, and a row with a word that its column usually has is a record unless it replaces a name.

**Measured.** The old and new readers were compared as `create` and as `load`.

| Files | Readings | Newly refused |
|---|---|---|
| The eight real files, whole and in four other orders | 80 | 0 |
| Excerpts of them, each with a random row last | 6,400 | 0 |
| 40 model-written tables, with a last row that is sparse, new, moved or renamed | 5,760 | 0 |

The rule was shaped on those files. With another seed, no excerpt was refused, and one reading of the tables was: the last of six rows
renamed its record and cleared its dividend.

**Cost.** A real last row with two signs needs `--keep-line`: one that erases its record's name, say, or renames it and clears its price. So
does a row anywhere that alone renames its record to text with a label's mark. A load reads a few more records first.
The signs were [narrowed later](ordinary-files-refused-by-new-doubts.md).

**What no rule can tell.** A row with one sign is also what an ordinary file has. `Most active,KEY,1.5,88000` among the records is, byte for
byte, the row of a company that has changed its name, and `AVG,` under `symbol,close` is that of one with no price. Both are loaded.
`OddRow.ThatIsARemarkWithOnlyOneSignOverwritesNoRecord` is a strict expected failure.

**Tests.** `OddRow.*`, `TwoReadings.OfACommentWithAKeyMakeNoRecordOfIt`, `OfACountWithAWordUnderATickerLikeLabelMakeNoRecordOfIt` and
`test_no_trailer_overwrites_the_record_whose_key_is_its_label`.
