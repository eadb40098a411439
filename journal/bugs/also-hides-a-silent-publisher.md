# A search with `also` did not name the silent publisher of its field

**Found by** a model tester. A frozen list of halts looked current.

**Cause.** Such an answer was judged only by the records and fields that it gave, which was meant to spare valuations by identifier.

**Fix.** It also names each publisher that may write a searched field under the searched prefix.

**Cost.** A valuation by identifier is partial while a publisher that may write identifiers under its `within` is silent. That publisher could have listed the identifier a second time.

**Test.** `SearchBesideNamedKeys.NamesTheSilentPublishersThatCouldGiveItAMatch`.
