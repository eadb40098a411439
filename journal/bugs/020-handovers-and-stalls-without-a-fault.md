# Handovers and stalls without a fault

**Open in part.** It comes from the project's own runs. None of it lost an update or gave a wrong answer.

| What was seen | What is known |
|---|---|
| Two handovers in one run [on separate machines](../server-peak.md#on-separate-machines), each stopping the air for 43 ms | Tunnels bunched the packets, and the link dropped 0.6% as over its rate. To the servers that is a lossy uplink. At 38 Mbit/s of 40 it did not happen. An earlier run had 15, which were not traced. |
| A stall of 0.2 to 1.1 s at 200,000 updates a second | It is [probably mended](../server-peak.md#the-stall). |
| Joining through a snapshot often takes 5 s too long | It [looks like](../disk-rule.md) a timeout in etcd's learner. That was not confirmed. |

**What was mended.** While such loss lasted, the feed handed over every minute. The wait now doubles with each handover that does not help, up to 64 minutes,
and starts afresh after a minute without loss. The cost is that where several uplinks are bad at once, the good one is found later.

**What is left.** The first handovers stay. Monitors hear only the one server that sends, so loss on its own uplink and loss on the shared link look alike until another has tried.
The stall and the slow join were not traced. They come only in some runs on real processes, so no test shows them every time.

**Tests.** `LossyLink.*`, of which `CausesNoHandoverIfEverySenderSharesIt` is a strict expected failure. No real link that bunches packets was tried.
