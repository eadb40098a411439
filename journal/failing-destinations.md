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

## An independent try

A model tester ran about 25 kinds of fault for 30 minutes, on one, three and five servers with two legs each. It compared the time
of every acknowledgement with a terminal behind the relay. A write is late after 10 s. Each figure is one run.

| Fault | Before | After | What was done |
|---|---|---|---|
| The cable is out, beside the permanent neighbour that the manual asks for | 30 of 80 late, and healthy | None late | A thread asks the kernel for each route's carrier. |
| A queue lets 300 kbit/s of 4 Mbit/s through, and terminals hear the group too | 49 of 100 late, and healthy | None late | The share of refusals counts. |
| Servers know the relay by different addresses | 25 of 75 late | None late | Standbys probe whatever the broadcaster lacks. |
| The relay restarts five times, and then only the old broadcaster reaches it | 61 of 114 late | None late | Only air that fails soon after a proof lengthens the next proof. |
| Two relays on one host stop | 42 of 92 late | All refused | The host sends one ICMP error a second, and the first relay drew them all. Relays now take turns. |
| The server that reaches most is not heard by the monitors | 41 handovers and 32 writes in 25 s | 11 and 98 | The broadcaster waits twice as long before each further offer. |
| Two such servers | No write, and the third never got a turn | 51 writes in 25 s | An unheard broadcaster passes over only stranded servers. |
| The only relay restarts five times | 14 handovers, and a longest stall of 1.8 s | None, and 3.9 s | A stranded broadcaster waits for the standbys' probes. |
| A lone server loses its leg | 6 epochs in 25 s | None | The same |

Taking turns was not enough at first. A standby's probes of the second relay passed for want of an error, so it took the air and
acknowledged for up to a second. Such a proof now takes 2.2 s.

Flapping legs, dropping and rejecting firewalls, a one-way cut between servers, a link of 128 kbit/s and 300,000 records under
load broke nothing. Three limits remain. Writes are acknowledged for up to a second before a second dead relay's first error. Where
probes pass and the air does not, handovers go on at about three a minute, and a mended server may wait 64 s. A relay that one
server's list lacks is not missed.

## A second try

A second model tester broke the mended design. A Linux router with an `unreachable` rule for the broadcaster sent only
two ICMP errors. The server forgot them within about a second, and 90 of 141 writes missed the relay for over 10 s. When a relay's host vanished behind
a router, writes were acknowledged for 9 s on three servers and 15 s on five. Five dead relays delayed a handover for a sixth by up to 13.6 s.
The cause is common: silence is taken for recovery. Only an answer from the relay, or a witness behind it, can prove that.

## Relays answer

A relay now sends 12 bytes back to each sender every 50 ms: a mark and the count of packets that it has repeated.

| Question | Answer | Why |
|---|---|---|
| Which destinations must answer? | Those that have answered this server, or another that is running | Demanding it of all would stop every feed with a modulator, a one-way link or a relay of 0.4.0. Only first-hand knowledge is passed on, and each server keeps its own on disk. At first it did not. A model tester restarted all servers during silent drops, and the feed called itself healthy and acknowledged 92 writes in 10 s that no terminal got. A restore did the same. Both now acknowledge none, but a rebuild still forgets. |
| How long is silence? | Twelve reviews, 100 ms apart | Counting reviews keeps a pause of the server itself from passing for the relay's silence. |
| What about a destination that never answers? | After a router's refusal it gets nothing for 2.5 s. | Linux charges each refused packet to the same allowance as the error about it, so a steady stream starves the errors. After a pause the router refuses aloud again. |
| And the vanished host? | While the broadcaster is stranded, a standby's probes must pass for 3.5 s, or be answered. | The router's ARP takes 3 s to fail, and each standby used to get the air in that time. |

A path that loses most of the air for every server still lets each acknowledge for about 2 s at each of its trials.

## A path that passes only small packets

A model tester lowered the MTU before the only relay. Each standby's empty probes passed, so the servers took turns on the air, and each acknowledged writes
until it had counted the loss for itself: 999 in 90 s, of which the terminal got none. Heartbeats now name the relays that have lately lost a server's air, and such a relay counts
for a successor only once it has repeated 2 s of that one's. The price is that a handover away from a silent relay refuses writes for 2 s more, if no other destination works.

| Tried | Outcome |
|---|---|
| Probes as large as packets | Not built. They would still pass a path that drops 70% at random. |
| Calling the standbys stranded too | Not built. A stranded server is never given the air, so a sound path would go unused. |
| Suspicion alone | It failed three runs of four. We supposed that quick probes outnumbered the air in the relay's count, and made that a count of bytes. |
| With bytes | It failed one run of six. A relay that gets nothing from the broadcaster is silent, and not lossy. That now raises the suspicion too, and both do so before the handover. |

It then passed twelve runs of twelve. A model reviewer saw that a relay which answers only now and then never finished a count, and counts now span any gap short of silence.
Suspicion lives in the memory of running servers, and goes by address. So after a restart, or where sites address a relay differently, the loss again takes about 2 s to find.
