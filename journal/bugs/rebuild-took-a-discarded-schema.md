# A rebuild took a schema that a restore had discarded

**Found by** a model tester. A schema was printed at some version, a restore went back, and another change got the same number. A rebuild from the printed file took that change back.

**Cause.** The version stood for the schema, and a restore gives versions out again. Raising it in the restore would not help on empty disks, which know of no later one.

**Fix.** `kestrel schema` prints a `fingerprint` of the schema, and a rebuild refuses a file with another. A file that has none is judged by its version, as before.

**Test.** `Successor.TakesNoFileOfAVersionThatARestoreHasGivenOutAgain`.
