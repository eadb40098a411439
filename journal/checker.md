# The checker, and what it may trust

## The problem

A thousand terminals give hundreds of thousands of answers of 500 records each, while servers are killed. Every value
has to be compared with something that the product had no hand in, and the comparing must not use the memory or the
processor time that is being measured.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| When to judge | During the run, or from a recording | A recording. An answer can arrive before the publisher knows which batches its version holds, and the model takes 0.5 GB and a core. A recording can also be made on many machines, and judged again after the checker is mended. |
| What to record of an answer | Its values (100 KB for 500 whole records), a digest for each record (4 KB), or one digest | One 64-bit digest, and one byte of each record's. The digest decides, and the bytes name the records that are wrong. That is 0.5 KB. |
| The order of batches | Many publishers sorted by receipt, or one numbered sequence | One sequence. The model is then `updates.jsonl` read once from the top, and any receipt out of order is itself a violation. Races between publishers are left to other tests. |
| Partitions | nftables, or a namespace for each server | Namespaces. On one loopback every connection comes from 127.0.0.1, so no rule can tell which server sent a packet. A wrong hardware address in the neighbour table then drops one direction silently. The hosts keep 127.x addresses, so a fault run needs no TLS and has the same settings as any other. |
| The link's delay | In each terminal, or once in the link | In the link. 270 ms of air is 1.35 MB, which would have counted as each terminal's memory. The lab's own functions take under 1% of a terminal's profile. |
| Which packets a terminal lost | Parse headers in the terminal, or record each dropped packet's digest | Digests. The tap knows which block each belongs to, so the checker can work out which reports a terminal could not have had, and demand a gap event for each. |

## What went wrong in the bench itself

Each of these gave a plausible figure.

- **The publisher ran 60 s late under overload.** It left a server after 1.5 s without a reply, which put every batch in
  flight in doubt, and a batch in doubt can never be given up. `ack_ms` had a median of 16.8 s, and measured the
  publisher's queue. It now waits 10 s while the feed is refusing, and gives up what stands behind the doubtful batches:
  3.4 s, which is the air's backlog.
- **Failover was flattered.** "A version that had not aired 100 ms after the fault" let through versions that waited in
  the old broadcaster's queue, and one cut was timed at 0.40 s. A new version must now also be stamped after the fault.
- **A terminal that had never answered was 99.8% fresh.** The share looked only at gaps and versions. It now counts
  from the first answer.
- **The cycle of opaque records was the cycle of their keys.** The tap took rows from many pages for hot records. It
  cannot decode reports without borrowing the product's codec, so it now times the records that came round soonest.
  This is the one figure that leans on a property of the schedule.
- **A false alarm on P5.** A terminal recorded two answers and was stopped 3 ms later, before its other thread had recorded
  that the gap had closed. A gap that never closes now counts only as far as that thread has vouched for it.
- **The peer lost 47% of its passes, then 85%.** The first guess was that the link dropped udpcast's bursts, and carrying
  them did not help. The causes were both the bench's, on a machine with four times as many runnable threads as cores:
  the forwarding socket overflowed, and nothing waited for the receivers to listen. Published as it stood, the peer's
  p99 would have been 153 s.

## Can it fail?

Seventeen tests plant one fault each in a run written by hand, and expect just that promise to be reported. An end-to-end
test judges a real recording against a workload with a tenth of its batches altered. And it has caught the product:
see [fault-runs.md](fault-runs.md).

The rule that caught it is the narrow one. A call blocks for seconds, so "the call overlapped a gap" proves nothing,
and "the whole call lay within a gap" would almost never fire. The checker uses the library's stamp for the instant of
the answer, and counts a gap as open only from when the program had the event in hand.
