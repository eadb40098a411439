# A cycle announced too long, and a small cache with large models (open)

**Found by** the simulation, in 10,000 seeds from 8,100,000 on fcab1f36. Neither has a scripted test.

**Seed 8104884.** On 521 kbit/s, after two takeovers within 5 s, the announced cycle rose to 8.4 s while the real one was 6.0 s, and was back at 5 s a second later.
A terminal would then allow an age of 13.5 s where P4 allows 12.1 s. No answer in the run was too old.
The cause is not known. Two cuts of the sender from the log, in 36 scripted variations, did not show it.

**Seed 8109756.** A cache of 263,899 bytes held 274,835. Its models took 96 KB and arriving packets 57 KB, which left it under 144,000 bytes.
That is [the manual's exception](../../docs/terminals.md#the-terminal-file), but the simulation allows at most 200 KB for the models and that room together.
The check is stricter than the manual, and stays as it is.
