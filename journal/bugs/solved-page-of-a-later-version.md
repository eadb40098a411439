# A terminal served values that nobody had published

**Found by** a model tester, by tracing two seeds of the simulation that only said "the cache was dropped", and then on real processes.

**How it showed.** The feed aired the live code, and a terminal was collecting its own market while its reports trailed the symbols. A busy
neighbouring channel, late reports or one fade was enough. Some records then held invented values, for good, under the state `live`.

**Cause.** A strand that becomes whole from its own rows keeps each row's version, which can be past the ring's head. `LiveTable::solved_page`
labelled the page with the head, so the reports in between were applied a second time.

**Fix.**

- A page is solved only once every record is at the page's version. A whole strand takes no more symbols, so the ring reaches it in the end.
- Saved caches have format 5, and those of 0.5.0 are discarded. Floors are kept.
- `roll_forward` used to give its target version to whatever it was handed. It now refuses a copy that is later than the target, earlier than the ring, or
  bound for a version that the ring lacks. That counts as a contradiction, and drops the cache.
- The simulation compares cached pages with the truth, holds up single flows and channels, and has half of the terminals of a live code keep the market.

`stage_known`, the rows that are read ahead, `PageCache::put`, `revalidate`, the recoder, the ring's cutter and the saving of a cache were read for the same mistake. Each keeps the data's own version.
A page carries no digest of its values, so the terminal cannot check a page's label against its contents. Only the simulation can.

**What failed on the way.** The first test delayed reports for 40 s and passed without the fix. Rows alone make a strand whole only if its stripe begins
just after the terminal does, which is about one start in fifty. The test now starts the terminal at that moment.

**Cost.** One cold start at the upgrade, and one comparison for each value that is rolled.

**Tests.** `LiveCode.AKeptPrefixIsRightThoughItsRowsCameLongBeforeTheirReports`, which has a planted bug,
`Restart.ACacheOfFormatFourIsDiscardedSinceItsPagesMayBeMislabelled` and `Rings.GiveNoCopyAVersionThatTheirReportsDoNotLeadTo`.
