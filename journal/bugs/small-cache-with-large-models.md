# A small cache passes its limit beside large models (open)

**Found by** the simulation, in seed 8109756 of 10,000.

**How it showed.** A cache of 263,899 bytes held 274,835. Its models took 96 KB and arriving packets 57 KB, which left it under 144,000 bytes.
That is [the manual's exception](../../docs/terminals.md#the-terminal-file), but the simulation allows at most 200 KB for the models and that room together.
The check is stricter than the manual, and stays as it is. No fix was tried.

**Test.** `Simulation.ASmallCacheKeepsItsLimitBesideLargeModels` is a strict expected failure. It replays the seed, and has no script.
