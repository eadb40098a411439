# A batch that was left open committed with the next

**Found by** a model tester, who tried the manual's sentence that one bad command spoils its whole `MULTI`.

**How it showed.** A second `MULTI` got `ERR`, and `EXEC` then committed the commands before and after it. So half of a batch that a publisher had abandoned went on air.

**Cause.** That one error was sent directly, and not by the path that spoils an open batch.

**Fix.** It takes the same path. `EXEC` gets `EXECABORT`.

**Cost.** None.

**Test.** `Publishing.ABatchThatWasLeftOpenDoesNotCommitWithTheNext`.
