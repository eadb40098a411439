# What is arriving can take a cache past its limit (open)

**Found by** fresh seeds of the simulation.

| Seed | How it showed | Cause, by a model developer's trace |
|---|---|---|
| 40203 | A cache of 151,775 bytes, which is less than a terminal's file may set, held 195,554. | In a spell of late flows, the bulk decoders still hold 153 KB after they have been shrunk. |
| 40303 | A cache of 4.46 MB with 16 channels held 23 KB too much. | `HeardChannels::fit` stops while one channel is over its share, though the others could shed some of their reception. |

**No fix was tried,** for lack of time. Only the seeds show it.
