# Handovers and stalls without a fault

**Open.** It comes from the project's own runs. Nothing was tried for 0.4.0. None of it lost an update or gave a wrong answer.

| What was seen | What is known |
|---|---|
| Two handovers in one run [on separate machines](../server-peak.md#on-separate-machines), each stopping the air for 43 ms | Tunnels bunched the packets, and the link dropped 0.6% as over its rate. To the servers that is a lossy uplink. At 38 Mbit/s of 40 it did not happen. An earlier run had 15, which were not traced. |
| A stall of 0.2 to 1.1 s at 200,000 updates a second | It is [probably mended](../server-peak.md#the-stall). |
| Joining through a snapshot often takes 5 s too long | It [looks like](../disk-rule.md) a timeout in etcd's learner. That was not confirmed. |

**No expected failure.** Handing over for a lossy uplink is intended, and a test of it would assert the opposite of the
failover tests. What bunched the packets was outside the product. The other two are matters of time on real processes that
come only in some runs, so no test shows them every time.
