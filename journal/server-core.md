# One core for the server, and one simulation

## The problem

The engine read the clock, the log and the disk as it decided. So each of two simulations had a stand-in for it, and neither ran the
sequencer, forwarding, the monitors or acknowledgements. The faults that stopped 0.2.0's feed were all in that part.

## The options

| Option | For | Against |
|---|---|---|
| Give the engine a clock and a log to call, and run it on a coroutine in the simulation | The least change | It would still block for each commit, and so could never overlap its stages |
| A pure core that also owns the monitor, the forwarder and the sender, fed by queues | No lock anywhere | Every packet and every batch would cross the engine's thread, which is the bottleneck |
| A core that gives effects, beside shared parts that have locks but no thread, socket or clock | The threads stay as they are, and the simulation gives each a turn | The simulation cannot interleave two threads inside one turn |

We chose the third. A call does at most one long piece of work, and whatever depends on the time after it waits for the next call.
That is how a stamp still follows planning, and a standby's patience still counts from the end of applying.

The truth is not taken from a server. Each try of a batch ends with the delisting of a key that never exists, which marks it through
forwarding and the log. The plain map applies the publishers' own commands, in the order that the log's receipts give.

## What it found

| Finding | Outcome |
|---|---|
| A broadcaster whose uplink loses half of its packets was never replaced. The stand-in lost whole reports and had no repair, so its test passed. With the shipped code, parity and repair get a light load's reports through, and no page arrives. | Monitors count holes before repair. Four in 3 s at every standby cause a handover, at most one a minute. |
| With that rule alone, loss on every uplink caused 16 handovers in 50 s: the old broadcaster's monitor had counted nothing, and so spoke for a clear link. | The wait runs from the last moment at which the link was lossy. |
| After a storm of 9 minutes at the monitors, on a link of under 2 Mbit/s, the replay of thousands of empty reports kept new ones off the air for over 10 s. | Left. Nothing is acknowledged meanwhile, and giving the reports up would cost a turn of the disks to terminals that had really missed them. The check of 10 s now covers versions that change something. |
| After six minutes of deaf monitors the announced cycle jumped from 5 to 25 s. Giving a report up had counted as hearing it, and so as time on air. | The sender is told only of what was really heard. |
| The tap took a report that monitors had rebuilt by repair for one that never aired, in 3 of 400 seeds. | The simulation's own listener now repairs too. |

A seed costs 2.6 s of a core where it cost 1.9, both on a busy machine.
