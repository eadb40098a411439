# Remembered `columns` overrode a file's own header

**Found by** a model tester, on real processes.

**How it showed.** `symbol,high,low` was published as `bid` and `ask`.

**Cause.** The file was tested for the remembered header after the remembered names had replaced its own.

**Fix.** `header` now keeps the names as the first file wrote them. The remembered names apply only to a file with just
that header, or with none.

**Cost.** A feed from an earlier release whose `columns` renamed a header must be told that header once. Two files
without a header and of one width still cannot be told apart.

**Test.** `Draft.PutsAFilesOwnHeaderAboveRememberedNames`.
