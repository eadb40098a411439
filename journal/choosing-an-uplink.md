# Choosing an uplink

## The problem

A broadcaster handed over when monitors counted holes in the reports, to whichever server came next. With rain at one site
that was its neighbour, and the next handover waited a minute, so the air stayed wet for 70 s under a healthy status. The
same rule moved the air away from a sound uplink when the standbys were in the rain, and kept moving it while the monitors were deaf.
It judged one uplink, and knew nothing of the others.

## What was chosen

Every server sends probes of 16 bytes through its uplink. Each monitor compares them with the air, over the same moments and
through the same downlink, and says in its heartbeat which uplinks would have delivered more. The broadcaster hands over to one.

| Question | Answer | Why |
|---|---|---|
| Gates, or a handover? | A handover | A planned handover costs one commit. Gates need a relay at each site, a lease for each, and the whole air on the lines between sites. They were not built, so this is no measurement. |
| How many probes? | Two a second, and 140 while the broadcaster asks | The study's steady 200 a second from five servers would add a third to every terminal's packets. After 3.6 s of asking they fill a quarter of the time. |
| What are they compared with? | The air itself, by its packets' numbers | A congested queue drops large packets and lets probes through, so the broadcaster's own probes would look well. |
| What is "more"? | 80 ms of air beyond a margin of 5%, and a likelihood ratio of e^13 | The study's sum alone made 12 needless moves an hour where all uplinks lose 30%. |
| Who must agree? | Any one monitor but the candidate's own, while even the best monitor loses a tenth | A server hears itself without the link. |
| Failed sends | A server that reaches no terminal withholds its probes from the monitors, as it does the air. | The rule for [one failing destination](failing-destinations.md) of several stays, since no monitor listens there. |

Three traps were found on paper. A probe carries its time slot, so that a slot with no probe counts as lost: otherwise a fade during idle
probing, followed by quick probes, favoured every standby. A gap in a flow's numbers is dated by the packet before it: otherwise a rare flow
showed a fade after it had ended. And a monitor compares nothing across a drop in its own socket.

Two verdicts on the broadcaster remain, for packets that arrive and bring nothing: no new report, and a hole that replays do not close. Each now
needs a successor whose probes are heard. The count of holes and its back-off are deleted. So was the "last try", which [had to come back](bugs/last-try-of-a-large-report.md#with-probes).

## Results

In the simulation, with monitors 270 ms away and the next server in line as wet as the broadcaster, the air left a loss of 30%, 60% and
100% within 1.5 s on all 12 runs, with no write refused. Nothing moved in 20 s of deaf monitors, 30 s of standbys that lose half both ways,
or 50 s in which every uplink loses 40%.

## Witnesses

The study proposed a command that reports to the servers. That would have needed a new credential and protocol. The servers instead ask an ordinary
daemon for its status, so a witness holds no key of theirs. It cannot raise the lineage that a start goes above, which the study also wanted: one wrong address
would then bar a feed for good.

## What remains

- A loss under a tenth moves nothing.
- An uplink that may not probe is a guess, so shared loss moves the air among such uplinks, at growing intervals.
- With two servers up and one of them cut from the air both ways, nobody hears the other's probes, and the air stays. Writes are refused either way.
