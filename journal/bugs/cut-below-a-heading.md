# A file that was cut straight below a section's heading deleted that section

**Found by** a model tester, on real processes, in the first form of [the comparison with earlier files](../roll-doubts.md).

**How it showed.** A file that ended with `Expiry: 24-Apr-2025` deleted 6 of 40 keys. The lists of words had refused it. An empty section in
mid-file and a cut below a repeated header deleted too.

**Cause.** Lines with one wording counted once, wherever they stood.

**Fix.** That each such line has records below it is one more fact of the first file. A repeated header with none is a new line.

**Cost.** A source whose sections may be empty needs `--new-ending` on the first such day.

**Test.** `Surroundings.DifferByAWordOrByWhatANumberSays`.
