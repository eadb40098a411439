# Destinations that fail

## The problem

Three servers sent to a group on their own network, where the monitors listened, and to a relay by a second leg. With
the broadcaster's second leg down, 60 of 60 writes were acknowledged and none reached the relay's terminal. The kernel
had refused over 7,000 sends, and the status said healthy. A unicast destination with no ARP reply did the same with no
failed send at all: the kernel takes those packets, and reports their loss 3 s later in the socket's error queue, which
the sender emptied unread.

## What was chosen

| Question | Answer | Why |
|---|---|---|
| What counts as knowing? | A refused send, a lost carrier, or an ICMP error, ARP's included. It must last 250 ms, but ARP's has lasted 3 s already. Refusals of over a quarter of a second's packets count too. | A queue that drops fewer is loss, which the monitors judge. |
| How is an acknowledgement withheld? | A group that only monitors hear gets only what went towards a terminal too. | The monitors then miss exactly what the terminals miss, so refusal, replay and takeover all work as they did. No write is acknowledged after a refused send, not even the first. |
| Does the group serve terminals? | `terminals_on_group` says. Beside `destinations` the default is no, unless the monitors listen elsewhere. | Terminals never transmit, so it cannot be found out. The wrong default one way refuses writes and names the setting. The other way it loses updates silently. |
| Who takes over? | A standby with more working destinations, whose probes pass at those that the broadcaster lacks. | Each such handover raises a count, so they end. |
| What is a probe? | An empty datagram every 100 ms, to a destination at which the standby fails, or which a broadcaster with a failing one lacks. | Such an address gets no air. A sound feed sends none. |

A probe counts once the socket's queue is empty (`SIOCOUTQ`), which shows that ARP has answered without waiting 3 s
for its failure.

## What was rejected, on paper

- **Handing over blindly, in turn.** With five servers and ARP's 3 s each, the last is reached after 13 s. And while
  every server fails, only endless trial handovers would notice that one has recovered.
- **Refusing by a flag in the broadcaster's admission.** Batches that were already committed would still be heard on
  the group and acknowledged, and no replay would bring them to the relay afterwards.
- **Trusting a standby's probe at once after a failure of its own.** A relay that restarts returns for all servers, but
  the news of its failure expires at a different moment on each. So a standby waits twice that span. If probes pass
  where the air does not, the wait doubles with each such trial, up to 64 s.

## What remains

- Writes are acknowledged during the 3 s that ARP needs to give up, and for as long as the kernel trusts a neighbour that
  has vanished, which is up to about 50 s by default. The server does not know then. Only a listener behind the relay could tell.
- If one of several relays fails, its terminals see a short fade and repair it. The successor does not replay for them.
- If the monitors listen behind a destination that no server reaches, while another works, publishing is refused and the
  servers still take turns every 8 s, as for any silence.
